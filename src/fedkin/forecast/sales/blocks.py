"""Counts, leaves out or subtracts each block of a file, as the options state. See journal/sales-blocks.md.

No word of a title decides how a row is read. A word such as 'Voids' only orders answers, or adds a question.
"""

import re
from collections.abc import Iterable
from typing import Literal, get_args

import msgspec
import polars as pl

from fedkin.forecast.sales.dates import DATE_PATTERN
from fedkin.forecast.sales.kind_words import may_name_other_rows
from fedkin.forecast.sales.options import SECTION_HEADER, RowFilter, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.text_columns import edit_texts, encode_texts
from fedkin.forecast.sales.titles import Title, remove_times

_Action = Literal["count", "skip", "subtract"]
_Blocks = dict[int, list[Title | None]]
_UNTITLED, _HEADER, _NEW_DAY, _MANY_ROWS = (
    Title(text, text, text) for text in ("", "(header)", "(new day)", "(many rows)")
)
# Sections of voids or the like with this many rows, and this fraction of the counted rows, may hold sales.
_MIN_APPENDED_ROW_COUNT, _MIN_APPENDED_FRACTION = 20, 0.25
_SINGLE_VALUE_PATTERN = re.compile(r"[^:]+: ?(\w+)[\w .'#]*")
"""A key and one value without a separator. The group is the value's first word."""


class SectionAnswers:
    """What the options state about titles. `row_options` are the options without the filters on titles."""

    def __init__(self, options: SalesOptions, headers: list[str]) -> None:
        def is_row_filter(text: str) -> bool:
            return RowFilter.from_text(text).header != SECTION_HEADER or SECTION_HEADER in headers

        self.row_options = msgspec.structs.replace(
            options,
            filters=tuple(filter(is_row_filter, options.filters)),
            return_filters=tuple(filter(is_row_filter, options.return_filters)),
        )
        self._actions: dict[str, _Action] = {text.lower(): "count" for text in options.counted_titles}
        self._prefixes = tuple(text[:-1] for text in self._actions if text.endswith("*"))
        self._ends = {text.lower(): False for text in options.section_continuations}
        self._ends |= {text.lower(): True for text in options.section_ends}
        self._selected_words: dict[str, set[str]] = {}
        """By the key of the selected titles, their other words."""
        self.excludes_other_titles = False
        """Whether a filter names the counted title. Untitled rows then need an answer too."""
        for text in (*options.filters, *options.return_filters):
            if is_row_filter(text):
                continue
            _, value, is_negated = RowFilter.from_text(text)
            value = " ".join(value.lower().split())
            if text in options.return_filters:
                self._actions[value] = "count" if is_negated else "subtract"
            else:
                self._actions[value] = "skip" if is_negated else "count"
                if not is_negated:
                    self._selected_words.setdefault(_get_key(value), set()).update(_list_value_words(value))
            self.excludes_other_titles |= self._actions[value] == "count"

    def get_action(self, title: Title) -> _Action | None:
        """Selecting 'Store: North' or 'Store 1' also answers 'Store: South' or 'Store 2'.

        A title with a further word in common, such as 'Store: North Shift: 2', may be the same store's,
        unless it is a single value that starts with another word, as 'Store: Mill Street' for 'High Street'.
        """
        for text in title.list_forms():
            if action := self._actions.get(text.lower()):
                return action
        if keys := self._selected_words.keys() & map(_get_key, title.list_forms()):
            match = _SINGLE_VALUE_PATTERN.fullmatch(title.text.lower())
            words = {match[1]} if match and title.word_cell_count == 1 else _list_value_words(title.text)
            return "skip" if all(words.isdisjoint(self._selected_words[key]) for key in keys) else None
        return "count" if title.label.lower().startswith(self._prefixes) else None

    def get_end(self, section: Title, line: Title) -> bool | None:
        """Return whether `line` ends the excluded `section`, or None if no option states it."""
        if _get_key(section.label) == _get_key(line.label):
            return True
        return self._ends.get(_format_pair(section, line).lower())


def apply_sections(rows: pl.DataFrame, blocks: _Blocks, answers: SectionAnswers) -> pl.DataFrame:
    """Update `is_selected` and `is_subtracted` of `rows`, which have `is_sale`."""
    if blocks and answers.excludes_other_titles and not any(blocks[min(blocks)]):
        blocks = blocks | {min(blocks): [_UNTITLED]}
    actions = {title: answers.get_action(title) for title in dict.fromkeys(_list_titles(blocks.values()))}
    has_differing_titles = (
        len({tuple(title.text for title in lines if title) for lines in blocks.values()}) > 1
    )
    if has_differing_titles or (answers.excludes_other_titles and "count" not in actions.values()):
        _check_titles(blocks, [title for title, action in actions.items() if action is None])
    if {"skip", "subtract"}.isdisjoint(actions.values()):
        return rows
    sales = rows.select("row", day=edit_texts(rows["date"], remove_times)).filter(rows["is_sale"]).sort("row")
    sections = _find_sections(blocks, actions, answers)
    new_days = sales.join_asof(sections, on="row").filter((pl.col("action") != "count").all().over("day"))
    if first_rows := new_days.unique("day", keep="first")["row"].to_list():
        blocks = blocks | {row: [*blocks.get(row, ()), _NEW_DAY] for row in first_rows}
        sections = _find_sections(blocks, actions, answers)
    _check_sizes(sales.join_asof(sections, on="row"), answers)
    action = sections["action"].gather(sections["row"].search_sorted(rows["row"], "right").clip(1) - 1)
    return rows.with_columns(
        pl.col("is_selected") & (action != "skip"), pl.col("is_subtracted") | (action == "subtract")
    )


def _check_titles(blocks: _Blocks, unanswered: list[Title]) -> None:
    if not unanswered:
        return
    labels = list(dict.fromkeys(title.label for title in unanswered))
    doubtful = list(filter(may_name_other_rows, labels))[:1]
    labels = doubtful or labels
    titles = [title for title in unanswered if title.label in labels[:100]]
    # The form with the fewest numbers that tells the titles apart also matches the next export.
    forms = [list(dict.fromkeys(texts)) for texts in zip(*map(Title.list_forms, titles[:100]), strict=True)]
    undated_forms = [texts for texts in reversed(forms) if not any(map(DATE_PATTERN.search, texts))]
    texts = max(undated_forms, key=len, default=forms[0])
    keys = list(map(_get_key, texts))
    alternatives = [text for text in texts if keys.count(_get_key(text)) > 1]
    answers = [
        SalesOptions(filters=(f"{SECTION_HEADER}={text}",)) for text in alternatives[:3] if not doubtful
    ]
    answers += [SalesOptions(filters=(f"{SECTION_HEADER}!={label}",)) for label in labels[::-1][:8]]
    answers.insert(len(doubtful), SalesOptions(counted_titles=tuple(labels)))
    answers += [SalesOptions(return_filters=(f"{SECTION_HEADER}={label}",)) for label in labels[::-1][:8]]
    row = min(row for row, lines in blocks.items() if titles[0] in lines)
    raise Question(
        f"it is unknown whether the rows under {labels[:10]}, from row {row}, are this store's sales. Each "
        "answer can name any of these titles. Count a note or a summary line.",
        answers,
    )


def _find_sections(
    blocks: _Blocks, actions: dict[Title, _Action | None], answers: SectionAnswers
) -> pl.DataFrame:
    """Return each block's first `row`, its `action`, and the `label` of the section that excludes it."""
    open_sections: dict[Title, _Action] = {}
    headerless_labels = {lines[-1].label for lines in list(blocks.values())[1:] if lines[-1]}
    result = []
    for row, lines in sorted(blocks.items()):
        titles = _list_titles([lines])
        # A header belongs to the title above it, unless that title also occurs without one.
        written = [title for title in titles if title != _NEW_DAY]
        if None in lines and (not written or written[-1].label in headerless_labels):
            titles.insert(len(written), _HEADER)
        later_titles = dict.fromkeys(open_sections, titles)
        for index, title in enumerate(titles):
            if (action := actions.get(title)) and action != "count":
                open_sections[title], later_titles[title] = action, titles[index + 1 :]
        questions = []
        for section, later in later_titles.items():
            ends = {title: answers.get_end(section, title) for title in later}
            if any(ends.values()):
                del open_sections[section]
            elif unanswered := [title for title, is_end in ends.items() if is_end is None]:
                questions.append((section, unanswered))
        for section, unanswered in questions:
            # Below a second title with the same action, the end of the first changes no row yet.
            if unanswered := [title for title in unanswered if actions.get(title) != open_sections[section]]:
                is_recurring = _list_titles(blocks.values()).count(section) > 1
                raise _create_end_question(row, section, unanswered, actions, is_recurring)
        # 'skip' sorts before 'subtract', so the returns of another store are left out.
        section = min(reversed(open_sections), key=open_sections.__getitem__, default=_UNTITLED)
        result.append((row, open_sections.get(section, "count"), section.label))
    sections = pl.DataFrame(result, {"row": pl.UInt32, "action": pl.String, "label": pl.String}, orient="row")
    return sections.with_columns(
        pl.col("action").cast(pl.Enum(get_args(_Action))), encode_texts(sections["label"])
    )


def _create_end_question(
    row: int, section: Title, lines: list[Title], actions: dict[Title, _Action | None], is_recurring: bool
) -> Question:
    lines = [line for line in lines if line != _NEW_DAY] or lines
    answers = [SalesOptions(section_ends=(_format_pair(section, line),)) for line in lines[::-1][:5]]
    # A section of another store has all the headings that this store's has.
    headings = [title for title in actions if _get_key(title.label) != _get_key(section.label)]
    groups = [headings, lines] if lines[0] in actions and not may_name_other_rows(section.label) else [lines]
    pairs = dict.fromkeys(
        tuple(dict.fromkeys(_format_pair(section, each) for each in group)) for group in groups
    )
    index = len(answers) if is_recurring or may_name_other_rows(section.label) else 0
    answers[index:index] = [SalesOptions(section_continuations=each) for each in pairs]
    cause = f"follows {[line.label for line in lines]}"
    if lines == [_NEW_DAY]:
        cause = "has a date that no other section has"
    return Question(
        f"row {row} under {section.label!r} {cause}, so it may be a sale of an appended report. Does that "
        "section end there?",
        answers,
    )


def _check_sizes(sales: pl.DataFrame, answers: SectionAnswers) -> None:
    """A second report of the same day, as for another shift, may have neither a header nor a new day."""
    counted_count = int((sales["action"] == "count").sum())
    min_count = max(_MIN_APPENDED_ROW_COUNT, _MIN_APPENDED_FRACTION * counted_count)
    for label, count in sales["label"].value_counts().sort("label").rows():
        section = Title(label, label, label)
        if count >= min_count and may_name_other_rows(label) and answers.get_end(section, _MANY_ROWS) is None:
            raise Question(
                f"{count} rows are under {label!r} and {counted_count} in the other sections, so some may be "
                "sales of an appended report. If so, export the sales without that section.",
                [SalesOptions(section_continuations=(_format_pair(section, _MANY_ROWS),))],
            )


def _list_titles(blocks: Iterable[list[Title | None]]) -> list[Title]:
    return [title for lines in blocks for title in lines if title]


def _get_key(text: str) -> str:
    """Return what alternatives share, such as 'store:' or 'store #'."""
    return re.sub(r"-?\d+([.,]\d+)*", "#", "".join(text.lower().partition(":")[:2]))


def _list_value_words(text: str) -> set[str]:
    return set(re.findall(r"\w+", text.lower())) - set(re.findall(r"\w+", _get_key(text)))


def _format_pair(section: Title, line: Title) -> str:
    return "=".join("".join(title.label.partition(":")[:2]) for title in (section, line))
