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
    assert read_total(path, "--copies lines=drop") == expected_totals[0]
    assert (check_answers(path) if len(expected_totals) > 1 else [read_total(path)]) == expected_totals


def test_rows_of_a_till_with_another_number_are_no_copies(tmp_path):
    units = draw_units(np.random.default_rng(0))
    lines = [f"{line},1" for line in format_rows(units, range(len(units)))]
    lines += [f"{line},2" for line in format_rows(units, [len(units) - 1], range(2))]
    (path := tmp_path / "sales.csv").write_text("\n".join([f"{HEADER},till", *lines, ""]))
    assert read_total(path, "--copies rows=drop") == units.sum() + units[-1, :2].sum()


def test_voided_receipt_with_an_item_twice_is_a_row_that_the_newer_export_lacks(tmp_path):
    header, lines = f"{HEADER},receipt", [f"{DATES[0]},P{index % 3},2,R{index}" for index in range(20)]
    voided = [f"{DATES[0]},P0,5,R99"] * 2
    (path := tmp_path / "sales.csv").write_text("\n".join([header, *lines, *voided, header, *lines, ""]))
    assert check_answers(path, "--overlap replace") == [40, 45]  # With `--copies lines=drop`.
    assert check_answers(path, "--overlap replace --copies lines=keep") == [40, 50]
    assert "lines=keep" in find_answers(path, 50, "--overlap replace")


@pytest.mark.parametrize("seed", range(4))
def test_single_sales_of_a_store_with_few_a_day_need_no_answer(tmp_path, seed):
    generator = np.random.default_rng(seed)
    dates = np.repeat(np.datetime64("2024-01-01") + np.arange(120), generator.integers(2, 8, 120))
    units = generator.integers(1, 4, len(dates))
    lines = [f"{date},P{generator.integers(60)},{count}" for date, count in zip(dates, units, strict=True)]
    assert read_total(write_lines(tmp_path / "sales.csv", lines)) == units.sum()


@pytest.mark.parametrize("separator", [[HEADER], []], ids=["header", "no header"])
def test_saved_answer_for_two_shifts_does_not_sum_a_later_repeated_export(tmp_path, separator):
    early, late = (draw_units(np.random.default_rng(seed)) for seed in range(2))
    lines = [
        line
        for day in range(len(DATES))
        for shift in (early, late)
        for line in (HEADER, *format_rows(shift, [day]))
    ]
    path, total = write_lines(tmp_path / "sales.csv", lines[1:]), early.sum() + late.sum()
    assert find_answers(path, total).split() == ["--overlap", "sum"]
    write_lines(path, [*lines[1:], *separator, *format_rows(late, [-1])])
    assert check_answers(path, "--overlap sum") == [total, total + late[-1].sum()]


@pytest.mark.parametrize("separator", [[HEADER], []], ids=["header", "no header"])
def test_sum_counts_the_copies_of_a_file_without_another_overlap(tmp_path, separator):
    units = draw_units(np.random.default_rng(0))
    lines = format_rows(units, range(len(DATES)))
    path = write_lines(tmp_path / "sales.csv", [*lines, *separator, *lines])
    assert read_total(path, "--overlap sum") == 2 * units.sum()


@pytest.mark.parametrize("expected_total", [48, 50])
def test_answer_for_a_second_payment_does_not_apply_to_repeated_receipts(tmp_path, expected_total):
    lines = [f"{HEADER},receipt,payment", *create_receipt_lines(), ""]
    lines.insert(3, f"{DATES[0]} 12:00,P0,2,R0,9000")
    (path := tmp_path / "sales.csv").write_text("\n".join(lines))
    options = find_answers(path, expected_total)
    path.write_text("\n".join([*lines[:-1], *lines[-7:-3], ""]))
    assert check_answers(path, options) == [expected_total, expected_total + 8]


def write_flagged_sales(path, header, values, select_flagged):
    """Write three sales of 2 units for each product and day. Return the units of the unflagged ones."""
    cells = [(day, column) for day in range(len(DATES)) for column in range(PRODUCT_COUNT)] * 3
    flags = [select_flagged(index, *cell) for index, cell in enumerate(cells)]
    lines = [
        f"{DATES[day]} {8 + index // 60}:{index % 60:02d},P{column},2,{values[flag]}"
        for index, ((day, column), flag) in enumerate(zip(cells, flags, strict=True))
    ]
    path.write_text("\n".join([f"{HEADER},{header}", *lines, ""]))
    return 2 * flags.count(False)


@pytest.mark.parametrize("values", [("0", "1"), ("1", "0"), ("N", "Y"), ("false", "true"), ("", "X")])
def test_void_flag_in_an_unknown_column_gets_a_question(tmp_path, values):
    path = tmp_path / "sales.csv"
    total = write_flagged_sales(path, "Mitatoity", values, lambda index, day, column: index % 17 == 0)
    assert check_answers(path)[0] == total
    find_answers(path, 6 * len(DATES) * PRODUCT_COUNT)


def test_single_void_flag_of_a_small_file_gets_a_question(tmp_path):
    lines = [f"{DATES[0]},A,5,0", f"{DATES[1]},A,5,0", f"{DATES[1]},B,30,1", f"{DATES[2]},A,5,0"]
    (path := tmp_path / "sales.csv").write_text("\n".join([f"{HEADER},Mitatoity", *lines, ""]))
    assert check_answers(path)[0] == 15


@pytest.mark.parametrize(
    ("header", "select_flagged"),
    [
        ("Luomu", lambda index, day, column: column < 2),
        ("Pyha", lambda index, day, column: day % 7 == 0),
        ("Verkko", lambda index, day, column: index % 5 < 2),
        ("Loyalty", lambda index, day, column: index % 17 == 0),
    ],
    ids=["product", "day", "frequent", "known header"],
)
def test_flag_that_marks_no_voids_needs_no_answer(tmp_path, header, select_flagged):
    write_flagged_sales(path := tmp_path / "sales.csv", header, ("0", "1"), select_flagged)
    assert read_total(path) == 6 * len(DATES) * PRODUCT_COUNT


@pytest.mark.parametrize(
    ("pattern", "replacement", "is_refused"),
    [
        (r"^2024-03-01,", "2024-03-91,", True),
        (r"^(2024-03-01,P\d+,5)", r"\1 Stck.x", True),
        (r"^(2024-02-[12]\d,P3,5)", r"\1 Stck.x", True),
        (r",P3,", ",4.00638E+12,", True),
        (r"^2023-11-01,", "2023-11-91,", False),
        (r"^(2024-02-1(\d),P\2,5)", r"\1 Stck.x", False),
    ],
    ids=["last date", "last units", "product's units", "product's code", "old date", "scattered"],
)
def test_few_unreadable_sales_are_refused_only_if_they_hide_a_recent_day_or_product(
    tmp_path, pattern, replacement, is_refused
):
    dates = np.datetime64("2024-03-01") - np.arange(150)[::-1]
    lines = [re.sub(pattern, replacement, f"{date},P{column},5") for date in dates for column in range(60)]
    result = inspect_file(write_lines(tmp_path / "sales.csv", lines))
    assert result.exit_code == is_refused, result.output
    assert ("are unreadable" if is_refused else "rows left out") in result.output


@pytest.mark.parametrize("is_descending", [False, True])
@pytest.mark.parametrize("group_size", [1, 10, 30], ids=["by product", "by department", "by date"])
@pytest.mark.parametrize(("day_index", "is_refused"), [(0, False), (70, False), (140, True), (149, True)])
def test_unreadable_date_is_refused_only_if_it_is_recent_in_any_row_order(
    tmp_path, day_index, is_refused, group_size, is_descending
):
    dates = [str(date) for date in np.datetime64("2024-03-01") - np.arange(150)[::-1]]
    dates[day_index] = "2024-03-91"
    lines = [
        f"{date},P{column},5"
        for start in range(0, 30, group_size)
        for date in (dates[::-1] if is_descending else dates)
        for column in range(start, start + group_size)
    ]
    result = inspect_file(write_lines(tmp_path / "sales.csv", lines))
    assert result.exit_code == is_refused, result.output
    assert ("are unreadable" if is_refused else f"total units: {149 * 30 * 5}\n") in result.output


def test_copied_day_of_single_units_gets_a_question(tmp_path):
    lines = [f"{date} 9:{minute // 2:02d},P{minute // 3},1" for date in DATES for minute in range(100)]
    assert check_answers(write_lines(tmp_path / "sales.csv", lines + lines[-100:])) == [1300, 1200]


@pytest.mark.parametrize("header", ["Amount", "Row"])
def test_partly_repeated_day_beside_a_column_of_whole_numbers_gets_a_question(tmp_path, header):
    units, days = draw_units(np.random.default_rng(0)), range(len(DATES))
    lines = format_rows(units, days[:-1]) + format_rows(units // 2, [-1], range(3)) + format_rows(units, [-1])
    numbers = [120 * int(line.split(",")[2]) for line in lines] if header == "Amount" else range(len(lines))
    rows = [f"{line},{number}" for line, number in zip(lines, numbers, strict=True)]
    (path := tmp_path / "sales.csv").write_text("\n".join([f"{HEADER},{header}", *rows, ""]))
    assert check_answers(path)[0] == units.sum()


def write_receipts(path, header, values, repeated_count):
    """Write 20 receipts of 1 to 3 products. Four repeat their first `repeated_count` under another value."""
    lines = []
    for receipt_index in range(20):
        cells = [
            f"{DATES[receipt_index // 5]},P{index},1,R{receipt_index}"
            for index in range(1 + receipt_index % 3)
        ]
        lines += [f"{each},{values[0]}" for each in cells]
        lines += [f"{each},{values[1]}" for each in cells[:repeated_count] if receipt_index % 5 == 0]
    path.write_text("\n".join([f"{HEADER},receipt,{header}", *lines, ""]))
    return len(lines)


@pytest.mark.parametrize("values", [("0.00", "1.00"), ("none", "second half price")])
def test_second_item_with_a_discount_is_no_copy(tmp_path, values):
    total = write_receipts(path := tmp_path / "sales.csv", "Discount", values, 1)
    assert read_total(path) == read_total(path, "--copies lines=drop") == total


def test_whole_receipts_under_a_second_value_of_any_column_get_a_question(tmp_path):
    total = write_receipts(path := tmp_path / "sales.csv", "Maksu", ("7001", "7002"), 3)
    assert check_answers(path) == [39, total]


def write_exports_of_equal_days(path):
    """The lower export has half the units on the last day. Return the totals of both."""
    upper, days = draw_units(np.random.default_rng(0)), range(len(DATES))
    lower = np.vstack([upper[:-1], upper[-1:] // 2])
    write_lines(path, [*format_rows(upper, days), HEADER, *format_rows(lower, days)])
    return upper.sum(), lower.sum()


def test_appended_correction_of_the_last_day_replaces_the_export_above_it(tmp_path):
    _, corrected_total = write_exports_of_equal_days(path := tmp_path / "sales.csv")
    assert read_total(path, "--overlap replace-reports") == corrected_total


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an appended correction has the same rows")
def test_prepended_export_of_the_same_days_replaces_the_one_from_noon_or_gets_a_question(tmp_path):
    evening_total, _ = write_exports_of_equal_days(path := tmp_path / "sales.csv")
    check_total(path, evening_total, "--overlap replace")


@pytest.mark.parametrize(
    ("header", "values"),
    [
        ("To pay", ("2.00", "1.00")),
        ("To pay", ("2", "1.50")),
        ("To pay", ("EUR 2.00", "EUR 1.00")),
        ("Bartender", ("Ann", "Bob")),
    ],
)
def test_second_item_under_a_header_that_resembles_a_payment_is_no_copy(tmp_path, header, values):
    total = write_receipts(path := tmp_path / "sales.csv", header, values, 1)
    assert read_total(path, f"--copies lines=drop --count-unknown '{header}'") == total


@pytest.mark.parametrize(("header", "value"), [("CardTender", "Visa"), ("Payment", "Voucher 10.00")])
def test_line_under_a_second_payment_gets_a_question(tmp_path, header, value):
    total = write_receipts(path := tmp_path / "sales.csv", header, ("Cash", value), 1)
    assert check_answers(path) == [39, total]


@pytest.mark.parametrize("repeats_day", [False, True])
def test_answer_for_whole_days_does_not_keep_a_partly_repeated_day(tmp_path, repeats_day):
    units = draw_units(np.random.default_rng(0))
    lines, total = (
        format_rows(units, [0] * repeats_day + [*range(11)]),
        units.sum() + repeats_day * units[0].sum(),
    )
    path = write_lines(tmp_path / "sales.csv", [*lines, *format_rows(units, [11])])
    assert read_total(path, "--copies days=keep") == total
    write_lines(path, [*lines, *format_rows(units // 2, [11], range(4)), *format_rows(units, [11])])
    assert check_answers(path, "--copies days=keep") == [total, total + (units // 2)[11, :4].sum()]


@pytest.mark.parametrize("is_descending", [False, True])
def test_headerless_export_may_start_with_the_receipt_number_of_the_row_above(tmp_path, is_descending):
    """Receipts are numbered by day, and the export's first and last day have only number 1."""
    lines = [
        f"2024-03-0{day},{receipt},P{(day + receipt) % 4},{day + receipt}"
        for day, receipt_count in enumerate([1, 5, 4, 5, 1], start=1)
        for receipt in range(1, receipt_count + 1)
    ]
    lines = lines[::-1] if is_descending else lines
    (path := tmp_path / "sales.csv").write_text("\n".join(["date,receipt,product,units", *lines, *lines, ""]))
    check_refusal(path, "--overlap replace")
    assert read_total(path, "--overlap replace") == sum(int(line.split(",")[-1]) for line in lines)


def write_second_rows(path, header, get_labels, prices):
    """Write daily totals whose last day has a second row for 9 of 12 products.

    Return the units of all rows, and those of the first rows of these products on that day.
    """
    units, second_units = (draw_units(np.random.default_rng(seed)) for seed in (0, 1))
    lines = [f"{line},{prices[0]},{get_labels(line)[0]}" for line in format_rows(units, range(12))]
    lines += [
        f"{line},{prices[1]},{get_labels(line)[1]}" for line in format_rows(second_units, [11], range(9))
    ]
    path.write_text("\n".join([f"{HEADER},price,{header}", *lines, ""]))
    return units.sum() + second_units[11, :9].sum(), units[11, :9].sum()


@pytest.mark.parametrize("prices", [(2, 2), (2, 2.5)])
@pytest.mark.parametrize(
    ("header", "labels"), [("Channel", ("Shop", "Market")), ("Shift", ("AM", "PM")), ("Till", (1, 2))]
)
def test_second_channel_with_most_products_of_a_day_is_no_copy(tmp_path, header, labels, prices):
    total, _ = write_second_rows(path := tmp_path / "sales.csv", header, lambda line: labels, prices)
    assert read_total(path) == read_total(path, "--copies rows=drop") == total


@pytest.mark.parametrize(
    "get_labels",
    [
        lambda line: ("Shop", "Shop"),
        lambda line: (f"run {line[8:10]}a", f"run {line[8:10]}b"),
        lambda line: (int(line[-1]) % 3, 3 + int(line[-1]) % 3),
    ],
    ids=["same channel", "id of the export", "count of customers"],
)
def test_repeated_day_with_other_mean_prices_gets_a_question(tmp_path, get_labels):
    total, outdated_units = write_second_rows(path := tmp_path / "sales.csv", "Source", get_labels, (2, 2.1))
    assert check_answers(path) == [total - outdated_units, total]


def write_labeled_days(path, header, second_rows, has_total_rows=False):
    """Write 28 days of 20 products with 12 units or more and the label of `header`, a (name, value) pair.

    `second_rows` maps a day to the (change of units, label) of its first products' second rows.
    Return the units of all rows, and those of the last row of each product and day.
    """
    generator, lines, total, last_total = np.random.default_rng(0), [], 0, 0
    for day in range(1, 29):
        units = 12 + generator.poisson(8, 20)
        rows = [(index, each, header[1]) for index, each in enumerate(units)]
        for index, (change, label) in enumerate(second_rows.get(day, [])):
            rows.append((index, units[index] + change, label))
        lines += [f"2024-03-{day:02},P{index},{each},2.00,{label}" for index, each, label in rows]
        total += (day_total := sum(row[1] for row in rows))
        last_total += sum({row[0]: row[1] for row in rows}.values())
        lines += [f"2024-03-{day:02},Total,{day_total},,"] * has_total_rows
    path.write_text("\n".join([f"date,product,units,price,{header[0]}", *lines, ""]))
    return total, last_total


@pytest.mark.parametrize("changed_count", [6, 14, 20])
@pytest.mark.parametrize(("name", "usual", "other"), [("Waste", 0, 2), ("Sold out", "no", "yes")])
def test_later_export_that_changes_a_rare_value_gets_a_question(tmp_path, name, usual, other, changed_count):
    changes = [-1, *range(19)]  # One product has had a return.
    rows = [(change, other if index < changed_count else usual) for index, change in enumerate(changes)]
    total, last_total = write_labeled_days(path := tmp_path / "sales.csv", (name, usual), {28: rows})
    assert check_answers(path) == [last_total, total]


@pytest.mark.parametrize(("has_total_rows", "weekday_count"), [(False, 1), (True, 1), (False, 4), (True, 4)])
@pytest.mark.parametrize(("name", "change"), [("Channel", -9), ("Channel", 9), ("Source", -9)])
def test_second_channel_is_no_copy_beside_total_rows_or_on_most_days(
    tmp_path, name, change, has_total_rows, weekday_count
):
    rows = {day: [(change, "Market")] * 14 for day in range(1, 29) if day % 7 < weekday_count}
    total, _ = write_labeled_days(path := tmp_path / "sales.csv", (name, "Shop"), rows, has_total_rows)
    assert read_total(path) == read_total(path, "--copies rows=drop") == total


def test_headerless_export_may_start_with_days_of_one_receipt(tmp_path):
    lines = [
        f"2024-03-0{day},{receipt},P{day + receipt},{day + receipt}"
        for day, receipt_count in enumerate([1, 1, 1, 2, 1], start=1)
        for receipt in range(1, receipt_count + 1)
    ]
    path = tmp_path / "sales.csv"
    path.write_text("\n".join(["date,receipt,product,units", *lines[:-1], *lines[1:], ""]))
    check_refusal(path, "--overlap replace")
    assert read_total(path, "--overlap replace") == sum(int(line.split(",")[-1]) for line in lines)


@pytest.mark.parametrize(
    ("header", "is_channel"),
    [
        *((header, True) for header in ("Sales channel", "Till No.", "register_id", "Kassennummer")),
        *((header, False) for header in ("Shift closed", "Kassenabschluss", "Till counted")),
    ],
)
def test_header_that_only_starts_with_a_shift_or_till_names_no_channel(tmp_path, header, is_channel):
    total, last_total = write_labeled_days(path := tmp_path / "sales.csv", (header, 1), {28: [(9, 2)] * 20})
    if is_channel:
        assert read_total(path) == read_total(path, "--copies rows=drop") == total
    else:
        assert check_answers(path) == [last_total, total]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a later export has the same rows")
@pytest.mark.parametrize("header", ["Source", "Channel description"])
def test_saved_answer_keeps_a_larger_second_channel_under_an_unknown_header(tmp_path, header):
    rows = {day: [(9, "Market")] * 14 for day in range(7, 29, 7)}
    total, _ = write_labeled_days(path := tmp_path / "sales.csv", (header, "Shop"), rows)
    assert read_total(path, "--copies rows=drop") == total


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fewer units count as a second channel")
def test_corrected_export_with_fewer_units_and_another_label_gets_a_question(tmp_path):
    rows = {day: [(index % 3 - 1, 2) for index in range(20)] for day in (5, 15, 25)}
    _, last_total = write_labeled_days(path := tmp_path / "sales.csv", ("Revision", 1), rows, True)
    find_answers(path, last_total)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equal first receipts count as a repetition")
def test_two_tills_that_are_sorted_by_receipt_need_no_question(tmp_path):
    generator, rows = np.random.default_rng(0), []
    for till in (1, 2):
        for receipt in range(1, 20):
            for date in DATES:
                product = 0 if receipt == 1 else generator.integers(PRODUCT_COUNT)
                rows.append(f"{date},{receipt},{till},P{product},1")
    (path := tmp_path / "sales.csv").write_text("\n".join(["date,receipt,till,product,units", *rows, ""]))
    assert read_total(path) == len(rows)
