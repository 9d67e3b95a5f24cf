"""Exports of known sales that are split, repeated and reordered give the true total or a question."""

import datetime
import re

import numpy as np
import pytest

from tests.forecast.answers import check_answers, check_refusal, find_answers, inspect_file, read_total

HEADER = "date,product,units"
DATES = [datetime.date(2024, 3, 1) + datetime.timedelta(days=day) for day in range(12)]
PRODUCT_COUNT = 12


def draw_units(generator):
    return generator.integers(4, 60, (len(DATES), PRODUCT_COUNT))


def format_rows(units, days, columns=range(PRODUCT_COUNT), prefix="P"):
    return [f"{DATES[day]},{prefix}{column},{units[day, column]}" for day in days for column in columns]


def write_lines(path, lines):
    path.write_text("\n".join([HEADER, *lines, ""]))
    return path


def draw_exports(generator, units):
    """Return exports in the order of their creation. Each repeats the last day of the one before."""
    last_days = sorted(generator.choice(range(2, len(DATES)), generator.integers(1, 4), replace=False))
    exports, first_day = [], 0
    for index, last_day in enumerate([*last_days, len(DATES) - 1]):
        exported = units.copy()
        if index < len(last_days):
            exported[last_day] //= generator.choice([1, 2, 4])
        prefix = generator.choice(["P", "p"]) if index else "P"
        exports.append((exported, range(first_day, last_day + 1), prefix))
        first_day = last_day - generator.integers(2)
    return exports


def check_total(path, expected_total, options):
    """Return whether the file was read without a question."""
    result = inspect_file(path, options)
    if result.exit_code == 0:
        assert read_total(path, options) == expected_total
    else:
        assert "--overlap" in result.output or "--copies" in result.output, result.output
    return result.exit_code == 0


@pytest.mark.parametrize("seed", range(40))
def test_overlapping_exports_give_the_true_total_or_a_question(tmp_path, seed):
    generator = np.random.default_rng(seed)
    units = draw_units(generator)
    separator = ["header", "equal titles", "different titles", "categories"][seed % 4]
    is_prepended, day_order = generator.random() < 0.4, generator.choice([1, -1])
    parts = []
    if separator == "categories":
        units[0, :6] = 0
    for index, (exported, days, prefix) in enumerate(draw_exports(generator, units)):
        rows = format_rows(exported, days[::day_order], prefix=prefix)
        if separator == "categories":
            bakery = format_rows(exported, [day for day in days[::day_order] if day], range(6), prefix)
            rows = [
                "Bakery",
                *bakery,
                "Dairy",
                *format_rows(exported, days[::day_order], range(6, 12), prefix),
            ]
        elif separator != "header":
            rows.insert(0, f"Exported by {'abcd'[index * (separator == 'different titles')]}")
        parts.append(rows if "titles" in separator else [HEADER, *rows])
    lines = [line for part in parts[:: -1 if is_prepended else 1] for line in part]
    path = write_lines(tmp_path / "sales.csv", lines[lines[0] == HEADER :])
    options = "--count-section 'Exported by *' --count-section Bakery --count-section Dairy"
    assert not check_total(path, units.sum(), options)
    check_total(path, units.sum(), f"{options} --overlap replace")
    assert check_total(path, units.sum(), f"{options} --overlap replace-blocks")
    if "titles" not in separator:
        assert check_total(path, units.sum(), f"{options} --overlap replace-reports")
    find_answers(path, units.sum(), options)


@pytest.mark.parametrize(
    "separator", [[], ["2024-03-12 18:00"], ["Total,,30"]], ids=["none", "time", "total"]
)
@pytest.mark.parametrize("seed", range(4))
def test_exports_that_start_no_block_get_a_question(tmp_path, seed, separator):
    generator = np.random.default_rng(seed)
    units = draw_units(generator)
    exports = draw_exports(generator, units)
    lines = [line for exported, days, _ in exports for line in (*format_rows(exported, days), *separator)]
    assert not check_total(write_lines(tmp_path / "sales.csv", lines), units.sum(), "")


@pytest.mark.parametrize("copy_count", [2, 3, 5, 6])
@pytest.mark.parametrize("first_day", [0, len(DATES) - 1])
def test_any_number_of_copies_gets_a_question(tmp_path, copy_count, first_day):
    units = draw_units(np.random.default_rng(0))
    copies = format_rows(units, range(first_day, len(DATES))) * copy_count
    path = write_lines(tmp_path / "sales.csv", format_rows(units, range(first_day)) + copies)
    check_refusal(path, f"every row of {DATES[first_day]} occurs")


def test_answer_for_two_shifts_does_not_sum_a_repeated_export(tmp_path):
    early, late = (draw_units(np.random.default_rng(seed)) for seed in range(2))
    report = ["Early", *format_rows(early, range(12)), "Late", *format_rows(late, range(12))]
    path, total = write_lines(tmp_path / "sales.csv", report), early.sum() + late.sum()
    options = find_answers(path, total, "--count-section Early --count-section Late")
    find_answers(write_lines(path, [*report, HEADER, *report]), total, options)


@pytest.mark.parametrize(
    ("title_format", "first_value", "later_value"),
    [
        ("Store: {store},Shift: {value}", "early", "late"),
        ("Shift: {value},Store: {store}", "early", "late"),
        ("Store: {store},{value}", "early", "late"),
        ("Store: {store},,{value}", "15", "17"),
        ("Store: {store},Week {value}", "1", "2"),
    ],
)
def test_saved_choice_of_a_store_never_leaves_out_its_later_rows(
    tmp_path, title_format, first_value, later_value
):
    north, south = (draw_units(np.random.default_rng(seed)) for seed in range(2))

    def create_report(days, value):
        return [
            title_format.format(store="North", value=value),
            *format_rows(north, days[:-1]),
            title_format.format(store="South", value=first_value),
            *format_rows(south, days),
        ]

    path = write_lines(tmp_path / "sales.csv", create_report(range(6), first_value))
    selection = re.search(r"--where 'section title=[^']*North[^']*'", inspect_file(path).output)[0]
    options = find_answers(path, north[:5].sum(), selection)
    write_lines(path, create_report(range(6), first_value) + create_report(range(6, 12), later_value))
    if inspect_file(path, options).exit_code == 0:
        assert read_total(path, options) == north[:5].sum() + north[6:11].sum()
    else:
        check_refusal(path, "it is unknown whether the rows under", options)


@pytest.mark.parametrize(("header", "copy_cell"), [("payment method", "Card"), ("line id", "x3")])
def test_line_that_is_exported_twice_within_its_receipt_counts_once(tmp_path, header, copy_cell):
    lines = [
        f"{DATES[index // 5]},P{index % 5},2,R{index // 2},{f'x{index}' if header == 'line id' else 'Cash'}"
        for index in range(20)
    ]
    lines.insert(4, f"{DATES[0]},P3,2,R1,{copy_cell}")
    (path := tmp_path / "sales.csv").write_text("\n".join([f"{HEADER},receipt,{header}", *lines, ""]))
    assert check_answers(path) == [40, 42]


def test_row_that_the_newer_report_of_its_day_lacks_is_replaced(tmp_path):
    units = draw_units(np.random.default_rng(0))
    lines = [*format_rows(units, [0]), HEADER, *format_rows(units, [0], range(1, PRODUCT_COUNT))]
    totals = check_answers(write_lines(tmp_path / "sales.csv", lines), "--overlap replace-reports")
    assert totals == [units[0, 1:].sum(), units[0].sum()]


def test_correction_of_an_earlier_day_below_two_exports_does_not_reverse_their_order(tmp_path):
    units = draw_units(np.random.default_rng(0))
    days, at_noon, corrected = range(len(units)), units.copy(), units.copy()
    at_noon[-1] //= 2
    corrected[2, 0] += 3
    reports = format_rows(at_noon, days), format_rows(units, days), format_rows(corrected, [2], [0])
    path = write_lines(tmp_path / "sales.csv", [*reports[0], HEADER, *reports[1], HEADER, *reports[2]])
    assert read_total(path, "--overlap replace-reports") == corrected.sum()


@pytest.mark.parametrize("column", ["line number", "modifier", "amount"])
def test_item_that_is_scanned_twice_needs_no_answer(tmp_path, column):
    lines = []
    for receipt_index in range(20):
        for line_index, product_index in enumerate([0, receipt_index % 3, 4], 1):
            cells = {"line number": line_index, "modifier": "ab"[line_index // 3], "amount": "1.50"}
            lines.append(f"{DATES[receipt_index // 5]},P{product_index},1,R{receipt_index},{cells[column]}")
    (path := tmp_path / "sales.csv").write_text("\n".join([f"{HEADER},receipt,{column}", *lines, ""]))
    assert read_total(path, "--count-unknown modifier" * (column == "modifier")) == 60


@pytest.mark.parametrize("outdated_difference", [-3, 200])
def test_prepended_correction_replaces_the_report_below_it(tmp_path, outdated_difference):
    units = draw_units(np.random.default_rng(0))
    outdated = units.copy()
    outdated[-1, 0] += outdated_difference
    reports = [line for day in range(11, -1, -1) for line in (HEADER, *format_rows(outdated, [day]))]
    path = write_lines(tmp_path / "sales.csv", [*format_rows(units, [11]), *reports])
    assert read_total(path, "--overlap replace-reports") == units.sum()


def write_sections(path, titles):
    """Return the units of each section."""
    sections = [draw_units(np.random.default_rng(seed)) for seed in range(len(titles))]
    parts = [[title, *format_rows(units, range(12))] for title, units in zip(titles, sections, strict=True)]
    write_lines(path, [line for part in parts for line in part])
    return [units.sum() for units in sections]


@pytest.mark.parametrize(
    "name_format",
    [
        "{} Street",
        pytest.param(
            "London {}",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a store's shift"),
        ),
    ],
)
def test_selected_store_excludes_stores_whose_names_share_a_word(tmp_path, name_format):
    titles = [f"Store: {name_format.format(name)}" for name in ("High", "Mill", "Park")]
    totals = write_sections(path := tmp_path / "sales.csv", titles)
    assert read_total(path, f"--where 'section title={titles[0]}'") == totals[0]


@pytest.mark.parametrize(
    "title_format",
    ["Store: North {}", "Shift: {},North", "Shift: {} - North", "Shift: {} Store: North"],
)
def test_title_that_may_name_the_selected_store_gets_a_question(tmp_path, title_format):
    titles = [title_format.format(shift) for shift in ("early", "late")]
    write_sections(path := tmp_path / "sales.csv", titles)
    selection = f"--where 'section title={titles[0].replace(',', ' ')}'"
    check_refusal(path, "it is unknown whether the rows under", selection)


def test_offered_selection_of_a_numbered_store_masks_the_date(tmp_path):
    stores = {number: draw_units(np.random.default_rng(number)) for number in (1, 2)}
    lines = [
        line
        for day, date in enumerate(DATES)
        for number, units in stores.items()
        for line in (f"Store {number} {date}", *format_rows(units, [day]))
    ]
    path, selection = write_lines(tmp_path / "sales.csv", lines), "--where 'section title=Store 1 #'"
    assert selection in inspect_file(path).output
    assert read_total(path, selection) == stores[1].sum()


def create_receipt_lines():
    """Return 12 receipts of two lines and 48 units in all, with a timestamp and a payment's number."""
    return [
        f"{DATES[index // 6]} 12:{index // 2:02d},P{index % 3},2,R{index // 2},{7000 + index // 2}"
        for index in range(24)
    ]


@pytest.mark.parametrize(
    ("inserted_lines", "expected_totals"),
    [
        ({8: "2", 16: "3"}, [48]),  # Page numbers.
        ({6: "{} 21:40,P0,2,R0,7000"}, [50]),  # A second round on a tab.
        ({2: "{} 12:00,P0,2,R0,9000"}, [48, 50]),  # A second payment.
        ({2: "{} 12:00,P0,2,R0,9000", 4: "{} 12:01,P7,1,R1,9001"}, [49, 51]),  # Also a voucher's own line.
        ({6: "{0} 13:00,P0,-2,R90,9000\n{0} 13:00,P0,-2,R90,9001"}, [46, 44]),  # A return to two cards.
    ],
)
def test_only_lines_of_a_second_payment_are_copies(tmp_path, inserted_lines, expected_totals):
    lines = create_receipt_lines()
    for index, line in sorted(inserted_lines.items(), reverse=True):
        lines.insert(index, line.format(DATES[0]))
    (path := tmp_path / "sales.csv").write_text("\n".join([f"{HEADER},receipt,payment", *lines, ""]))
    assert read_total(path, "--copies drop") == expected_totals[0]
    assert (check_answers(path) if len(expected_totals) > 1 else [read_total(path)]) == expected_totals


def test_rows_of_a_till_with_another_number_are_no_copies(tmp_path):
    units = draw_units(np.random.default_rng(0))
    lines = [f"{line},1" for line in format_rows(units, range(len(units)))]
    lines += [f"{line},2" for line in format_rows(units, [len(units) - 1], range(2))]
    (path := tmp_path / "sales.csv").write_text("\n".join([f"{HEADER},till", *lines, ""]))
    assert read_total(path, "--copies drop") == units.sum() + units[-1, :2].sum()


def test_voided_receipt_with_an_item_twice_is_a_row_that_the_newer_export_lacks(tmp_path):
    header, lines = f"{HEADER},receipt", [f"{DATES[0]},P{index % 3},2,R{index}" for index in range(20)]
    voided = [f"{DATES[0]},P0,5,R99"] * 2
    (path := tmp_path / "sales.csv").write_text("\n".join([header, *lines, *voided, header, *lines, ""]))
    assert check_answers(path, "--overlap replace") == [40, 50]


@pytest.mark.parametrize("seed", range(4))
def test_single_sales_of_a_store_with_few_a_day_need_no_answer(tmp_path, seed):
    generator = np.random.default_rng(seed)
    dates = np.repeat(np.datetime64("2024-01-01") + np.arange(120), generator.integers(2, 8, 120))
    units = generator.integers(1, 4, len(dates))
    lines = [f"{date},P{generator.integers(60)},{count}" for date, count in zip(dates, units, strict=True)]
    assert read_total(write_lines(tmp_path / "sales.csv", lines)) == units.sum()
