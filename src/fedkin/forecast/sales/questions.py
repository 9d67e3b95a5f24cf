"""Collects all questions about a file in one message, with the result of each answer.

A step of the reader that finds an ambiguity raises a `Question`. The file is then read again under each
answer, so the total beside an answer is what that option gives.
"""

import dataclasses
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import polars as pl

from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.result import SalesTable, format_number
from fedkin.protocol.errors import ConfigurationError

MAX_QUESTION_COUNT = 12
MAX_ANSWER_COUNT = 8

_Reader = Callable[[SalesOptions], SalesTable]


class Question(ConfigurationError):
    """An ambiguity, and the options that settle it, the most likely first."""

    def __init__(self, text: str, answers: Sequence[SalesOptions]) -> None:
        super().__init__(text)
        self.text = text
        self.answers = list(answers[:MAX_ANSWER_COUNT])

    def __reduce__(self) -> tuple[type["Question"], tuple[str, list[SalesOptions]]]:
        return Question, (self.text, self.answers)


@dataclass(frozen=True)
class _Outcome:
    """The result of reading with the first answer to each of `questions`."""

    questions: list[Question]
    figures: dict[str, str] = dataclasses.field(default_factory=dict)
    digest: object = None
    error: str | None = None

    def list_option_names(self) -> list[str]:
        return [question.answers[0].format_arguments().partition(" ")[0] for question in self.questions]


def resolve_questions(read_table: _Reader, options: SalesOptions) -> SalesTable:
    """Return `read_table(options)`. Raises `ConfigurationError` with the questions whose answers differ."""
    try:
        return read_table(options)
    except Question as error:
        question = Question(error.text, error.answers)  # The traceback would keep the rows in memory.
    first = _read_with_first_answers(read_table, options.merge(question.answers[0]))
    questions = [question, *first.questions]
    sections: list[str] = []
    answers = []
    for index, question in enumerate(questions):
        outcomes = [dataclasses.replace(first, questions=questions[index + 1 :])]
        outcomes += [
            _read_with_first_answers(read_table, options.merge(each)) for each in question.answers[1:]
        ]
        results = {(each.digest, *each.list_option_names()) for each in outcomes}
        if first.error or len(outcomes) == 1 or len(results) > 1:
            sections.append(_format_question(len(sections) + 1, question, outcomes))
            answers.append(question.answers[0].format_arguments())
        options = options.merge(question.answers[0])
    if not sections:
        return read_table(options)
    if len(sections) > 1:
        sections.append(f"Each total assumes the first answer to the other questions: {' '.join(answers)}")
    title = "1 question. Pass" if len(answers) == 1 else f"{len(answers)} questions. For each, pass"
    raise ConfigurationError(
        "\n".join(
            (
                f"{title} the answer that agrees with the till.",
                *sections,
                "With --save-options FILE, 'fedkin store inspect' saves the answers for all stores.",
            )
        )
    )


def _read_with_first_answers(read_table: _Reader, options: SalesOptions) -> _Outcome:
    questions: list[Question] = []
    while len(questions) < MAX_QUESTION_COUNT:
        try:
            table = read_table(options)
        except Question as question:
            questions.append(Question(question.text, question.answers))
            options = options.merge(question.answers[0])
        except ConfigurationError as error:
            return _Outcome(questions, error=str(error))
        else:
            rows = table.rows
            sales = rows.select("date", "product", "units", "price").filter(pl.col("units").is_not_null())
            figures = {
                "total units": format_number(sales["units"].sum()),
                "products": f"{sales['product'].n_unique()} such as {sales['product'][0][:40]!r}",
                "dates": f"{sales['date'].min()!s} to {sales['date'].max()!s}",
                "mean price": format_number(sales["price"].mean()),
            }
            digest = tuple(table.left_out), rows["store"].n_unique(), rows.drop("store").hash_rows().sum()
            return _Outcome(questions, figures, (digest, table.week_date))
    return _Outcome(questions, error=f"there are more than {MAX_QUESTION_COUNT} questions")


def _format_question(number: int, question: Question, outcomes: Sequence[_Outcome]) -> str:
    """Show the total of each answer, and the other figures if the totals do not tell the answers apart."""
    figures = [outcome.figures for outcome in outcomes if outcome.figures]
    names = ["total units"]
    if len({each["total units"] for each in figures}) < len(figures):
        names += [name for name in list(figures[0])[1:] if len({each[name] for each in figures}) > 1]
    assumed_answers = [each.answers[0] for each in outcomes[0].questions]
    lines = [f"{number}. {question.text}"]
    for answer, outcome in zip(question.answers, outcomes, strict=True):
        if outcome.error and figures:
            continue
        result = outcome.error or ", ".join(f"{name}: {outcome.figures[name]}" for name in names)
        later_answers = [each.answers[0] for each in outcome.questions]
        if later_answers != assumed_answers:
            later_arguments = " ".join(each.format_arguments() for each in later_answers)
            result += f"; then {later_arguments or 'no further answer'}"
        lines.append(f"     {answer.format_arguments()}  ({result})")
    return "\n".join(lines)
