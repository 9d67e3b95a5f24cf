"""Signs, rows that cancel and amount = units x price decide what a row means, in any language.

In the tables, a number at the start of a row is a day of March 2024, and bars separate the rows.
"""

import datetime
import re
from types import SimpleNamespace

import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.forecast.catalog import Catalog, read_catalog
from fedkin.forecast.sales import dates, read_sales
from tests.forecast.answers import check_answers, inspect_file, list_answers, read_total

UNAMBIGUOUS_EXPORTS = {
    "void row that reverses a sale": (
        "Date,Receipt,Type,SKU,Qty|18,1,Sale,A,4|18,2,Sale,A,30|18,2,Void,A,-30", 4
    ),
    "void row on a later day": ("Datum,Typ,SKU,Menge|18,Verkauf,A,4|18,Verkauf,A,30|19,Storno,A,-30", 4),
    "void flag on the negative row": ("Date,SKU,Qty,Void|18,A,4,0|18,A,30,0|18,A,-30,1", 4),
    "void status on both rows": ("Date,Status,SKU,Qty|18,Done,A,4|18,Voided,A,4|18,Voided,A,-4", 4),
    "void of a part": ("Date,Receipt,Type,SKU,Qty|18,1,Sale,A,7|18,1,Void,A,-3", 4),
    "void of a sale that the file lacks": ("Date,Type,SKU,Qty|18,Sale,A,4|18,Void,B,-30", 4),
    "void row without a sign": ("Date,Receipt,Type,SKU,Qty|18,1,Sale,A,4|18,2,Sale,A,30|18,2,Void,A,30", 4),
    "reversal in unknown words": ("Date,Status,SKU,Qty|18,Done,A,4|18,Purettu,A,30|18,Oikaisu,A,-30", 4),
    "refunded sale and its refund row": (
        "Date,Order,Type,Status,SKU,Qty|18,1,Sale,Paid,A,4|18,2,Sale,Refunded,A,3|20,2,Refund,Paid,A,-3", 4
    ),
    "refund of one line of an order": (
        "Date,Order,Type,Status,SKU,Qty|18,2,Sale,Refunded,A,3|18,2,Sale,Refunded,B,2|20,2,Refund,OK,A,-1", 4
    ),
    "refund with its own order number": (
        "Date,Order,Type,Status,SKU,Qty|18,1,Sale,Paid,A,2|18,2,Sale,Refunded,A,3|20,3,Refund,Paid,A,1", 4
    ),
    "refunded order beside the return of another": (
        "Date,Order,Status,SKU,Qty|18,1,Paid,A,6|18,2,Refunded,A,2|20,1,Paid,A,-2", 4
    ),
    "return in an unknown word": ("Date,Type,SKU,Qty|18,Myynti,A,6|18,Palautus,A,-2", 4),
    "return with a sign only on the amount": ("Date,SKU,Qty,Summa|18,A,5,12.50|19,A,2,-5.00|20,A,1,2.50", 4),
    "product named Total": ("Date,Item,Qty|18,Floss,1|18,Paste Total,1|19,Floss,1|19,Paste Total,1", 4),
    "product named Total that equals a sum once": ("Date,Item,Qty|18,A,1|18,B,1|18,Paste Total,2|18,C,1", 5),
    "subtotal of one product beside one of two": (
        "Date,Item,Qty|18,Roll,1|18,Bakery Total,1|18,Milk,1|18,Brie,2|18,Dairy Total,3", 4
    ),
    "total in an unknown word": (
        "Date,Item,Qty|18,A,1|18,B,2|18,Yht,3|19,A,2|19,B,4|19,Yht,6|20,A,5|20,B,4|20,Yht,9", 18
    ),
    "products in fixed proportions": (
        "Date,Item,Qty|18,A,1|18,B,2|18,C,3|19,A,2|19,B,4|19,C,6|20,A,3|20,B,6|20,C,9", 36
    ),
    "status on the receipt's own row": (
        "Date,Line Type,Qty,Status,SKU|18,Sale,4,CLOSED,|18,Line,4,,A|18,Sale,9,VOIDED,|18,Line,9,,A", 4
    ),
    "status on some rows only": ("Date,Receipt,Status,SKU,Qty|18,1,Void,A,9|18,1,,B,3|18,2,,A,1", 4),
    "status of several words": (
        "Date,Status,SKU,Qty|18,Shipped,A,1|18,Shipped - Delivered,A,3|18,Cancelled by buyer,A,30", 4
    ),
    "payment methods": ("Date,SKU,Qty,Transaction Type|18,A,3,Cash|18,A,0.5,Card|19,A,0.5,Transfer", 4),
    "payment methods in unknown words": ("Date,SKU,Qty,Transaction Type|18,A,2,Kortti|19,A,2,Lasku", 4),
    "cashier with one large sale": ("Date,SKU,Qty,Cashier|18,A,1,Ann|18,A,12,Bo|19,A,1,Ann|19,A,2,Bo", 16),
    "synonyms of a unit": ("Date,SKU,Qty,UoM|18,A,3,EA|18,A,1,Each", 4),
    "units of measure with one price": ("Date,SKU,Qty,UoM,Price|18,A,3,kpl,2.50|19,A,1,EA,2.50", 4),
    "empty column of codes": ("Date,SKU,Item,Qty|18,,Tea,3|18,,Jam,1", 4),
    "units of measure under Units": ("Date,SKU,Quantity,Units|18,A,2.5,kg|18,B,1.5,l", 4),
    "decimal mark in an unused column": ("Date,SKU,Qty,Revenue|18,A,3.000,7.50|18,B,1.000,1.20", 4),
    "weighed product": ("Date,PLU,Qty,Weight (g)|18,4011,1,2500|19,4011,1,500|19,7,1,", 4),
    "weight in an unknown word": (
        "Date,PLU,Qty,Paino,Price,Summa|18,7,1,1.5,2.00,3.00|19,7,1,2.5,2.00,5.00", 4
    ),
    "shipping weight": ("Date,SKU,Qty,Weight|18,A,1,0.4|19,A,3,1.2", 4),
    "returned units": ("Date,SKU,Qty Sold,Qty Returned|18,A,5,2|19,A,1,", 4),
    "returned units beside net units": ("Date,SKU,Gross,Qty,Qty Returned|18,A,5,3,2|19,A,1,1,0", 4),
    "unknown headers": ("Pvm,Tuote,Kpl,Hinta,Summa|18,Tee,3,1.20,3.60|19,Tee,1,1.20,1.20", 4),
    "unknown header before a column per date": ("Tuote,2024-03-18,2024-03-19|Tee,3,1", 4),
    "flag under a word for void": ("Date,SKU,Qty,Is Deleted|18,A,4,0|18,A,9,1", 4),
    "cancellation document": ("Date,Invoice,SKU,Qty,Cancelled|18,1,A,4,|18,2,A,30,X|19,3,A,-30,", 4),
    "cancelled order beside an unrelated return": (
        "Date,Order,Status,SKU,Qty|18,1,Paid,A,5|18,2,Cancelled,A,1|18,3,Cancelled,A,7|19,4,Paid,A,-1", 4
    ),
    "type in two spellings": ("Date,Type,SKU,Qty|18,Myynti,A,3.5|19,MYYNTI,A,0.5", 4),
    "types with the same price": ("Date,Sale Type,SKU,Qty,Sum|18,Dine in,A,3,7.50|19,To go,A,1,2.50", 4),
    "status of a product": ("Date,SKU,Status,Qty|18,A,Active,3|18,B,Seasonal,1", 4),
    "empty last cell without a line break": ("Date,Qty,SKU|18,1,|18,3,A|18,1,B|18,1,", 4),
    "no header": ("18,A,3|19,B,1", 4),
}  # fmt: skip
AMBIGUOUS_EXPORTS = {
    "deliveries and waste": ("Date,SKU,Qty,Flow|18,A,2,Sale|18,A,3,Receipt|19,A,2,Sale|19,A,1,Waste", 4),
    "deliveries in unknown words": (
        "Date,SKU,Qty,Laji|18,A,2,Myynti|18,A,30,Osto|19,A,2,Myynti|19,A,1,Hukka", 4
    ),
    "rows without money": (
        "Date,SKU,Qty,Laji,Summa|18,A,3,Myynti,7.50|19,A,1,Myynti,2.50|19,A,1,Hukka,0.00", 4
    ),
    "waste with the sign of a return": ("Date,SKU,Qty,Reason|18,A,4,|18,A,-2,Waste", 4),
    "item ledger": ("Date,Entry Type,Document Type,SKU,Qty|18,Sale,Shipment,A,-4|18,Purchase,Receipt,A,9", 4),
    "ledger in unknown words": ("Date,SKU,Qty,Laji|18,A,-2,Myynti|18,A,20,Osto|19,A,-2,Myynti", 4),
    "void rows that repeat a sale": ("Date,Type,SKU,Qty|18,Sale,A,4|18,Sale,A,30|18,Void,A,30", 4),
    "unknown status beside a cancelled one": (
        "Date,Status,SKU,Qty|18,Paid,A,4|18,Saved,A,2|18,Cancelled,A,9", 4
    ),
    "returns without a sign under another header": ("Date,Kind,SKU,Qty|18,Normal,A,6|19,Return,A,2", 4),
    "cases": ("Date,SKU,Qty,UoM,Price|18,A,1,EA,2.50|19,A,1,CS,7.50", 4),
    "grams": ("Date,SKU,Qty,UoM|18,A,3.5,kg|19,A,500,g", 4),
    "codes for some products only": ("Date,SKU,Item,Qty|18,T1,Tea,3|18,,Jam,1", 4),
    "no header and no units": ("18,09:00,1,Tea|19,09:00,7,Tea|20,09:00,8,Jam|21,09:00,9,Tea", 4),
    "column per product": ("Date,Customers,Tea,Jam|18,210,2,1|19,190,1,0", 4),
    "five questions": (
        'Order Date,Date,Item ID,SKU,Qty,Status|01/02/2024,02/02/2024,1,A,"4,000",Valmis'
        '|01/03/2024,02/03/2024,1,A,"2,000",Peruttu', 2000
    ),
}  # fmt: skip


@pytest.fixture
def write_export(tmp_path):
    def write_table(text, name="export"):
        (tmp_path / name).write_text(re.sub(r"(?m)^(\d\d),", r"2024-03-\1,", text.replace("|", "\n")))
        return tmp_path / name

    return write_table


@pytest.mark.parametrize("name", UNAMBIGUOUS_EXPORTS)
def test_unambiguous_export_needs_no_option(write_export, name):
    text, expected_total = UNAMBIGUOUS_EXPORTS[name]
    assert read_total(write_export(text)) == expected_total


@pytest.mark.parametrize("name", AMBIGUOUS_EXPORTS)
def test_first_answer_is_right_and_each_answer_gives_its_total(write_export, name):
    text, expected_total = AMBIGUOUS_EXPORTS[name]
    assert check_answers(write_export(text))[0] == expected_total


def test_answer_that_counts_unknown_values_still_leaves_out_cancelled_orders(write_export):
    path = write_export(AMBIGUOUS_EXPORTS["unknown status beside a cancelled one"][0])
    assert sorted(list_answers(path).values()) == [4, 6]
    assert read_total(path, "--column status=") == 6
    assert read_total(path, "--ignore-column Status") == 15


def test_returns_in_an_unknown_word_can_be_subtracted(write_export):
    path = write_export("Date,Type,SKU,Qty|18,Myynti,A,4|19,Myynti,A,3|19,Palautus,A,1")
    assert list_answers(path)["--subtract Type=Palautus"] == read_total(path, "--subtract Type=Palautus") == 6


def test_filter_for_lines_keeps_the_status_of_their_receipt(write_export):
    path = write_export(UNAMBIGUOUS_EXPORTS["status on the receipt's own row"][0])
    assert read_total(path, "--where 'Line Type=Line'") == 4


@pytest.mark.parametrize(
    ("text", "options", "expected_total", "expected_warning"),
    [
        (
            "Date,SKU,Description,Qty,Price|18,P0,Adjustment,1,3"
            + "".join(f"|18,P{i},Tea {i},2,3" for i in range(12)),
            "", 25, "--where 'Description!=Adjustment'",
        ),
        ("Date,SKU,Status,Qty|18,A,Paid,9|18,A,X,5|18,A,Y,2", "--where Status!=X", 11, "--where 'Status!=Y'"),
        ("Date,Type,SKU,Qty|18,Sale,A,9|18,Return,A,-2", "--where Type=Sale", 9, "that they reverse"),
        ("Date,SKU,Qty|18,A,-5|18,A,8", "", 3, "stock movements"),
    ],
)  # fmt: skip
def test_weak_doubt_is_a_warning(write_export, text, options, expected_total, expected_warning):
    path = write_export(text)
    assert read_total(path, options) == expected_total
    assert re.search(f"warning: .*{expected_warning}", inspect_file(path, options).output)


def test_stock_movements_without_a_type_are_refused(write_export):
    path = write_export("Date,SKU,Qty|18,A,30|18,A,-5|19,A,-3|20,A,-2")
    assert "3 of 4 rows are negative" in inspect_file(path).output


def test_inspect_shows_the_units_by_a_column_that_it_cannot_judge(write_export):
    path = write_export(
        "Date,SKU,Qty,Tila,Ryhma|18,A,5,Valmis,X|18,A,4,Peruttu,X|18,B,1,Valmis,Y|19,B,1,Valmis,Y"
    )
    assert check_answers(path) == [7, 3, 11]
    lines = inspect_file(path, "--count-unknown Tila").output.splitlines()
    assert [line for line in lines if "in the file" in line] == [
        "units in the file by 'Tila': 'Valmis' 7, 'Peruttu' 4"
    ]


@pytest.mark.parametrize(("prices", "expected_price"), [((1.2, 3.6, 7.2), 1.2), ((1.5, 1.2, 0.9), 1.2)])
def test_price_that_is_proportional_to_the_units_is_divided(write_export, prices, expected_price):
    rows = (f"|18,A,{units},{price}" for units, price in zip((1, 3, 6), prices, strict=True))
    table = read_sales(write_export("Date,SKU,Qty,Price" + "".join(rows)))
    assert table.rows["price"].mean() == pytest.approx(expected_price)


def test_reversal_on_a_later_day_leaves_the_sales_of_both_days(write_export):
    table = read_sales(write_export("Date,SKU,Qty|18,A,4|18,A,30|19,A,5|19,A,-30"))
    assert table.rows.group_by("date", maintain_order=True).agg(pl.sum("units"))["units"].to_list() == [4, 5]


def test_columns_beside_the_products_are_named_and_can_be_ignored(write_export):
    path = write_export("Date,Hour,Guests,Weather,Rain,Tea,Jam|18,17,90,dry,6,3,1")
    output = inspect_file(path, "--column-per-product").output
    assert "the products are ['Rain', 'Tea', 'Jam'], but not ['Guests', 'Weather']" in output
    assert read_total(path, "--column-per-product --ignore-column Rain") == 4


def test_columns_of_a_file_without_a_header_have_numbers(write_export):
    path = write_export("18,1,A,3,2|19,1,A,1,2")
    assert read_total(path, "--column date=1 --column product=3 --column units=4") == 4
    path = write_export("45369,A,3|45370,A,1")
    assert read_total(path, "--column date=1 --column product=2 --column units=3") == 4
    path = write_export("Report,from,to,,|18,1,A,3,2|19,1,A,1,2")
    assert read_total(path, "--no-header --column product=3 --column units=5") == 4


def test_dotted_dates_of_consecutive_days_have_the_day_first(write_export):
    path = write_export("Datum;SKU;Menge" + "".join(f"|0{day}.01.2024;A;1" for day in range(1, 7)))
    assert read_sales(path).rows["date"].max() == datetime.date(2024, 1, 6)


def test_date_order_that_puts_sales_in_the_future_is_ruled_out(write_export, monkeypatch):
    class FixedDate(datetime.date):
        @classmethod
        def today(cls):
            return datetime.date(2024, 1, 9)

    monkeypatch.setattr(dates, "datetime", SimpleNamespace(**vars(datetime) | {"date": FixedDate}))
    path = write_export("Date,SKU,Qty,Price|01/05/2024,A,1,2|01/06/2024,A,1,2|01/12/2024,A,,1")
    assert read_sales(path).rows["date"].dt.day().to_list() == [5, 6, 12]


def test_code_fence_is_no_product_although_an_old_fingerprint_counts_it(write_export):
    catalog = read_catalog(write_export("```csv|SKU,Name|A,Tea|B,Jam|```"))
    assert catalog.products == ["A", "B"]
    assert catalog.check_fingerprint(Catalog(["A", "B", "```"]).create_fingerprint()) == 2


@settings(derandomize=True, max_examples=40, deadline=None)
@given(
    st.lists(st.tuples(st.sampled_from("AB"), st.integers(1, 3), st.booleans()), min_size=1, max_size=12),
    st.sampled_from(
        [("Voided", None), ("Paid", "Void"), ("Voided", "Voided"), ("Refunded", "Refund"), ("Refunded", None)]
    ),
    st.booleans(),
    st.randoms(use_true_random=False),
)
def test_reversed_sale_counts_zero_however_the_till_records_it(
    tmp_path_factory, sales, words, has_receipts, random
):
    rows = ["2024-03-17,0,Paid,C,100"]
    for receipt, (product, units, is_reversed) in enumerate(sales, start=1):
        rows.append(f"2024-03-18,{receipt},{words[0] if is_reversed else 'Paid'},{product},{units}")
        if is_reversed and words[1]:
            rows.append(f"2024-03-{random.choice((18, 19))},{receipt},{words[1]},{product},{-units}")
    random.shuffle(rows)
    path = tmp_path_factory.mktemp("reversals") / "export"
    path.write_text("\n".join([f"Date,{'Receipt' if has_receipts else 'N'},Status,SKU,Qty", *rows]))
    assert read_total(path) == 100 + sum(units for _, units, is_reversed in sales if not is_reversed)
