"""Runs `fedkin store inspect`, and follows its questions as a user would."""

import re
import shlex

from click.testing import CliRunner

from fedkin.cli import main


def inspect_file(path, options=""):
    return CliRunner().invoke(
        main, ["store", "inspect", str(path), *shlex.split(options)], catch_exceptions=False
    )


def read_total(path, options=""):
    result = inspect_file(path, options)
    assert result.exit_code == 0, result.output
    return float(re.search(r"^total units: (.*)", result.output, re.MULTILINE)[1])


def list_answers(path, options=""):
    """Return every complete set of options that the one message offers, with the total that it states."""
    result = inspect_file(path, options)
    assert result.exit_code == 1, result.output
    pattern = r"^ +(--.*?)  \(total units: ([-\d.]+).*?(?:; then (.*))?\)$"
    sections = re.split(r"\n\d+\. ", result.output)[1:]
    questions = [re.findall(pattern, section, re.MULTILINE) for section in sections]
    first_answers = [answers[0][0] for answers in questions]
    totals = {}
    for index, answers in enumerate(questions):
        for answer, total, later_text in answers:
            later = (
                [later_text.replace("no further answer", "")] if later_text else first_answers[index + 1 :]
            )
            totals[" ".join([options, *first_answers[:index], answer, *later]).strip()] = float(total)
    assert totals, result.output
    return totals


def check_answers(path, options=""):
    """Assert that each answer gives the total beside it, and return the totals in their order."""
    totals = list_answers(path, options)
    assert {answer: read_total(path, answer) for answer in totals} == totals
    return list(totals.values())


def find_answers(path, expected_total, options=""):
    """Assert a question, and return offered options that give `expected_total`."""
    assert inspect_file(path, options).exit_code == 1
    pending = [options]
    while pending:
        result = inspect_file(path, options := pending.pop())
        if result.exit_code == 0 and f"total units: {expected_total}\n" in result.output:
            return options
        answers = re.findall(r"^ +(--.*?)  \(", result.output.split("\n2. ")[0], re.MULTILINE)
        pending += [f"{options} {answer}" for answer in answers[::-1]]
    raise AssertionError(f"no answer gives the total {expected_total}")


def check_refusal(path, expected_error, options=""):
    result = inspect_file(path, options)
    assert result.exit_code == 1 and expected_error in result.output, result.output
