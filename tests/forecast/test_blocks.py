"""Titles and repeated headers split an export into blocks. The notation is test_row_meaning's."""

import random

import pytest

from fedkin import ConfigurationError
from fedkin.forecast.sales import read_sales, reader
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.questions import Question
from tests.forecast.answers import check_answers, check_refusal, find_answers, inspect_file, read_total
from tests.forecast.test_row_meaning import write_export
from tests.forecast.test_sales import write_workbook
from tests.forecast.test_sections import HEADER, SALES

__all__ = ["write_export"]

TWO_DAYS, RECEIPTS = f"{HEADER}|18,A,5|19,A,5", "Receipt,Date,SKU,Qty|1,2024-03-18,A,5|2,2024-03-19,A,5"
SKIP_VOIDS, SKIP_SOUTH = "--where 'section title!=Voids'", "--where 'section title!=Store: South'"
# The text, the options, and the totals of two stores that could each have exported it.
TWINS = {
    "voids with a total of 0": (f"Voids,,0|{HEADER}|18,C,4|{SALES}", "", 15, 19),
    "title among receipts": (f"{RECEIPTS}|Voids|3,2024-03-18,A,4", "", 10, 14),
    "total among receipts": (f"{RECEIPTS}|Voids,,,4|Receipt,Date,SKU,Qty|3,2024-03-18,A,4", "", 10, 14),
    "day below another store": (f"{TWO_DAYS}|Store: South|18,A,30|19,A,30|20,A,5", SKIP_SOUTH, 15, 10),
    "budget": (f"Budget|{HEADER}|18,C,4|{SALES}", "", 15, 19),
    "overlap": (f"{SALES}|{HEADER}|20,A,5|21,A,4", "", 19, 24),
    "overlap of a partial day": (f"{SALES}|{HEADER}|20,A,7|21,A,4", "", 21, 26),
    "newest export first": (f"{HEADER}|20,A,7|21,A,4|{SALES}", "", 21, 26),
    "overlap without a header": (f"{SALES}|Exported 2024-03-22|20,A,5|21,A,4", "", 19, 24),
    "overlap in another date format": (f"{SALES}|{HEADER}|3/20/2024,A,5|3/21/2024,A,4", "", 19, 24),
    "overlap with times of midnight": (f"{SALES}|{HEADER}|2024-03-20 00:00:00,A,5|21,A,4", "", 19, 24),
    "stock": (f"{SALES}|Stock on hand|{HEADER}|20,A,140", "", 15, 155),
    "title among products": (f"{SALES}|,Store: South,|18,A,30|19,A,30", "", 15, 75),
    "dated title": (f"{SALES}|20,Stock,|20,A,140", "", 15, 155),
    "dated title beside empty units": (f"{SALES}|19,B,|20,B,2|20,Voids,|20,C,4", "", 17, 21),
    "numbered title": (f"{SALES}|2. Voids,,4|19,A,4", "", 15, 19),
    "title with a date": (f"{SALES}|Varasto 2024-03-19,,4|19,A,4", "", 15, 19),
    "column per date": ("SKU,2024-03-18,2024-03-19|A,1,2|B,3,4|Varasto|A,1,1", "", 10, 12),
    "empty cells per date": ("SKU,2024-03-18,2024-03-19|A,1,|Z,,|B,3,4|Voids|C,1,1", "", 8, 10),
    "open orders": (f"{SALES}|Open orders,,60|19,A,60", "", 15, 75),
    "numbered stores": (f"Store 1|{RECEIPTS}|Store 2|3,2024-03-18,A,4|4,2024-03-19,A,4", "", 10, 8),
    "empty voids": (f"{TWO_DAYS}|Voids|{HEADER}|20,A,5", SKIP_VOIDS, 15, 10),
    "day below voids": (f"{TWO_DAYS}|Voids|{HEADER}|19,A,1|20,A,5", SKIP_VOIDS, 15, 10),
    "report below voids": (f"{TWO_DAYS}|Voids|{HEADER}|19,A,1|{HEADER}|19,B,2|20,A,3", SKIP_VOIDS, 15, 10),
    "report below an unknown word": (f"{TWO_DAYS}|Peruutukset|{HEADER}|19,A,1|{HEADER}|20,A,5", "", 15, 10),
    "summary or row count": (f"Returns,3|{SALES}|{HEADER}|21,A,4", "", 19, 4),
    "summary below each product": (f"{SALES}|Refunds,,1.50|{HEADER}|18,B,2|Refunds,,0.00", "", 17, 15),
    **{
        title: (f"{title}|{SALES}|{HEADER}|20,A,1|21,A,4", "", 20, 5)
        for title in ("Refunds $12", "Refunds (7)", "Training Store")
    },
}


@pytest.mark.parametrize("name", TWINS)
def test_answers_give_the_total_of_each_twin(write_export, name):
    text, options, *expected_totals = TWINS[name]
    assert len({find_answers(write_export(text), total, options) for total in expected_totals}) == 2


# The text, and the totals of the offered answers. Each name is the usual file that has these rows.
UNMARKED_BOUNDARIES = {
    "second till": (f"{SALES}|20,A,5|21,A,4", [19, 24]),
    "second till with other units": (f"{SALES}|20,B,1|20,C,1|20,D,1|20,A,6|20,B,2|21,A,4", [24, 30]),
    "item scanned twice": (f"{RECEIPTS}|1,2024-03-18,A,5|2,2024-03-19,A,5", [10, 20]),
    "page number": (f"{SALES}|2|18,B,30|19,B,30", [75, 15]),
    "footer between two days": (f"{HEADER}|18,A,5|18,B,5|Totals|19,A,5|19,B,5", [20, 10, 0]),
}


@pytest.mark.parametrize("name", UNMARKED_BOUNDARIES)
def test_boundary_without_a_header_or_a_worded_title_gets_a_question(write_export, name):
    text, expected_totals = UNMARKED_BOUNDARIES[name]
    assert check_answers(write_export(text)) == expected_totals


# The text, the options, and its total. Each name is the usual file that has these rows and needs that total.
UNSEEN_BOUNDARIES = {
    "second void of a day": (f"{SALES}|Voids|{HEADER}|19,A,1|20,B,2", SKIP_VOIDS, 15),
    "product that never sold": (f"{SALES}|19,B,|20,B,2|20,Varasto,|20,C,140", "", 157),
}


@pytest.mark.parametrize("name", UNSEEN_BOUNDARIES)
def test_boundary_that_looks_like_a_usual_file_gets_no_question(write_export, name):
    """docs/sales-files.md lists them as limits."""
    text, options, expected_total = UNSEEN_BOUNDARIES[name]
    assert read_total(write_export(text), options) == expected_total


@pytest.mark.parametrize(
    ("title", "next_title"),
    [
        ("Refunds (7)", "Refunds (12)"),
        ("Refunds,,1.50", "Refunds,,0"),
        ("Printed Sunday 31 March 2024 9:05 PM", "Printed Monday 1 April 2024 10:00 AM"),
    ],
)
def test_saved_answer_holds_for_other_numbers_and_dates(write_export, tmp_path, title, next_title):
    path = write_export(f"{title}|{SALES}|{HEADER}|21,A,4")
    read_total(path, f"{find_answers(path, 19)} --save-options {tmp_path}/options.toml")
    path = write_export(f"{next_title}|{SALES}|{HEADER}|21,A,4|22,A,1")
    assert read_total(path, f"--sales-options {tmp_path}/options.toml") == 20


def test_selected_store_leaves_out_new_stores(write_export):
    path = write_export(f"Store: North|{SALES}|Store: South|18,A,1|Store: East|19,A,1")
    assert read_total(path, "--where 'section title=Store: North'") == 15


@pytest.mark.parametrize("option", ["--ignore-column Note", "--count-section 'no *' --overlap sum"])
def test_free_notes_have_one_answer(write_export, option):
    path = write_export("Date,SKU,Note,Qty|18,A,,1|,,no salt,|18,A,,2|,,no ice,|18,A,,4")
    assert read_total(path, option) == 7


@pytest.mark.parametrize(
    ("text", "expected_totals"),
    [
        (f"{SALES}|{HEADER}|20,A,1|21,A,4", {20, 15}),
        (f"{SALES}|20,B,3|{HEADER}|20,A,6|21,A,4", {28, 23}),
        (f"{RECEIPTS}|3,2024-03-19,B,1|Receipt,{HEADER}|3,2024-03-19,B,1", {12, 11}),
    ],
    ids=["fewer units", "other products", "within a receipt"],
)
def test_replacing_overlaps_asks_again_at_a_page_break_within_a_day(write_export, text, expected_totals):
    assert set(check_answers(write_export(text), "--overlap replace")) == expected_totals


@pytest.mark.parametrize(
    ("text", "expected_total"),
    [
        (f"{HEADER}|20,A,9|{SALES}", 19),
        (f"{HEADER}|20,A,9|{HEADER}|21,A,1|{SALES}", 20),
        (f"{SALES}|{HEADER}|19,A,7", 17),
        (f"{HEADER},Price|19,A,5,2|20,A,5,2|25,A,,1|{HEADER},Price|20,A,7,2|21,A,4,2", 16),
    ],
    ids=["prepended last day", "prepended pages", "appended correction", "plan row in the older export"],
)
def test_replacing_overlaps_keeps_the_newer_export(write_export, text, expected_total):
    assert read_total(write_export(text), "--overlap replace") == expected_total


def test_day_that_repeats_without_a_header_is_a_question(write_export):
    day = "21,A,1|21,B,2|21,C,3|21,D,4"
    check_refusal(path := write_export(f"{SALES}|{day}|{day}|22,A,1"), "every row of 2024-03-21 occurs twice")
    assert check_answers(path) == [36, 26]
    assert read_total(write_export(f"{SALES}|{day}|{HEADER}|{day}|22,A,1"), "--overlap replace") == 26
    assert check_answers(write_export(f"{SALES}|{day}|{day}|21,A,1")) == [25, 36]


def test_replacing_overlaps_asks_again_about_a_new_section(write_export):
    path = write_export(f"Till|{SALES}|Online|{HEADER}|20,A,2")
    assert find_answers(path, 17, "--overlap replace --count-section Till --count-section Online")


@pytest.mark.parametrize(
    ("line", "text", "expected_total"),
    [
        ('count-unknown = ["section title"]', f"{SALES}|Voids|18,A,4", 15),
        ('where = ["section title=South"]', f"{SALES}|South|18,A,1|19,A,1|20,A,1", 3),
        ('where = ["section title="]', f"{SALES}|Dairy|18,B,4", 19),
        ('where = ["section title!=section 2"]', TWINS["total among receipts"][0], 10),
    ],
)
def test_options_of_an_earlier_release_answer_no_other_title(write_export, line, text, expected_total):
    options_path = write_export(f"format_version = 1|{line}", "options.toml")
    assert find_answers(write_export(text), expected_total, f"--sales-options {options_path}")


def test_title_among_the_receipts_of_a_workbook_is_a_question(tmp_path):
    rows = [line.split(",") for line in TWINS["title among receipts"][0].split("|")]
    assert check_answers(write_workbook(tmp_path / "export", {"a": rows}))[0] == 10


def test_commands_ask_which_day_dates_a_week(write_export):
    path = write_export(f"{HEADER}|03,A,5|10,A,5|17,A,5")
    check_refusal(path, "Is Sunday, 2024-03-17 the first or last day")
    assert read_total(path, "--week-date last") == read_sales(path).rows["units"].sum() == 15
    assert read_sales(path, week_date="last").split_by_store()[""].week_date == "last"
    assert read_total(write_export("Week ending,SKU,Qty|03,A,5|10,A,5|17,A,5")) == 15


def test_product_that_returns_to_its_group_looks_like_a_status(write_export):
    lines = (
        f"{day},P{index},{'Dairy' if index == 0 and day == 20 else group},2"
        for day in range(10, 30)
        for index, group in enumerate(["Bakery", "Dairy", "Frozen"] * 4)
    )
    totals = check_answers(write_export("|".join(["Date,SKU,Product Group,Qty", *lines])))
    assert min(totals) < max(totals) == 480


def test_warnings_state_the_units_without_a_product_and_the_applied_returns(write_export):
    table = read_sales(write_export(f"{HEADER},Qty Returned|18,A,5,1|19,A,5,0|20,A,5,0|20,,9,2"))
    assert table.rows["units"].sum() == 14
    assert [warning[:16] for warning in table.warnings] == ["1 returned units", "7 units have no "]


def test_unused_promotion_flag_is_named(write_export):
    path, option = write_export(f"{HEADER},promo_yn|18,A,2,N|19,A,2,Y"), "--column promotion=promo_yn"
    assert option in inspect_file(path).output
    assert "rows on promotion: 1" in (output := inspect_file(path, option).output) and "warning" not in output


@pytest.mark.parametrize(
    ("headers", "usual", "other", "expected_total"),
    [
        ("order-status,item-status", "Shipped,Shipped", "Shipped,Cancelled", 10),
        ("Belegart", "Rechnung", "Barverkauf", 11),
        ("Belegart", "Kassenbon", "Rechnung", 11),
    ],
)
def test_known_status_needs_no_question(write_export, headers, usual, other, expected_total):
    path = write_export(f"{HEADER},{headers}|18,A,5,{usual}|19,A,5,{usual}|19,A,1,{other}")
    assert read_total(path) == expected_total


def generate_export(seed, report_count):
    """Return the text and the true total. A larger `report_count` appends reports of the same layout."""
    generator = random.Random(seed)
    columns = generator.sample(["Date", "SKU", "Qty", "Receipt"][: (width := generator.randint(3, 4))], width)
    sections = [("Myynti", 1), *generator.sample([("Voids", 0), ("Varasto", 0), ("Palautus", -1)], seed % 3)]
    generator.shuffle(sections)
    has_section_headers, has_totals, has_overlap, has_sales_title = (
        generator.random() < 0.5 for _ in range(4)
    )
    title_index, lines, totals = generator.randrange(width - 1), [], {}
    for report in range(report_count):
        for index, (title, sign) in enumerate(sections):
            if sign < 1 or index or has_sales_title:
                lines.append("," * title_index + title + f" ({generator.randrange(99)})" * has_totals)
            if has_section_headers or not index:
                lines.append(",".join(columns))
            for day in range(13 + 2 * report - has_overlap, 15 + 2 * report):
                values = random.Random(f"{seed} {day} {title}")
                for product in values.sample("ABCDEFG", 5 if sign == 1 else 1):
                    units, receipt = values.randint(3, 9) if sign == 1 else 1, values.randrange(1000, 10**6)
                    cells = {"Date": f"2024-03-{day}", "SKU": product, "Qty": units, "Receipt": receipt}
                    lines.append(",".join(str(cells[column]) for column in columns))
                    totals[day, title, product] = sign * units
    return "|".join(lines) + "|", sum(totals.values())


def choose_true_answer(question):
    """Answer from the meaning of the generated titles, without knowing the total."""
    true_prefixes = (
        "--where section title!=Voids", "--where section title!=Varasto", "--subtract section title=Palautus",
        "--count-section", "--end-section", "--overlap replace-sections", "--overlap replace",
    )  # fmt: skip
    return next(
        answer
        for prefix in true_prefixes
        for answer in question.answers
        if answer.format_arguments().replace("'", "").startswith(prefix)
    )


@pytest.mark.parametrize("seed", range(24))
def test_generated_export_gives_its_total_or_a_question(write_export, monkeypatch, seed):
    monkeypatch.setattr(reader, "resolve_questions", lambda read_table, options: read_table(options))
    text, expected_total = generate_export(seed, 2)
    path, options, total = write_export(text), SalesOptions(), None
    for _ in range(12):
        try:
            total = read_sales(path, options=options).rows["units"].sum()
            break
        except ConfigurationError as error:
            if not isinstance(error.__cause__, Question):
                raise
            options = options.merge(choose_true_answer(error.__cause__))
    assert total == expected_total
    text, expected_total = generate_export(seed, 4)
    assert read_sales(write_export(text), options=options).rows["units"].sum() == expected_total
