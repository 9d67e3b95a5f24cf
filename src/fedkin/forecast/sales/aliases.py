"""The headers that name each column."""

COLUMN_ALIASES = {
    "date": "date, sales date, sale date, business date, business day, trading date, transaction date, "
    "txn date, order date, invoice date, posting date, billing date, receipt date, datum, belegdatum, "
    "verkaufsdatum, fecha, data; timestamp, datetime, created at, created date, sold at, date sold, "
    "calendar day, date of sale, purchase date, date utc, timestamp utc, created at utc; "
    "week start, week starting, week beginning, week commencing, "
    "week start date; week ending, week end, week ending date, week end date, w/e; "
    "day, tag, jour, dia; week, iso week, year week, week number, week no, calendar week, kw, "
    "kalenderwoche, woche, semaine, semana; time",
    "product": "product id, product code, product number, product no, sku, item id, item code, item number, "
    "item no, item nbr, article number, article no, article code, artikelnummer, artikel nr, art nr, "
    "lineitem sku, variant sku, product variant sku, item sku, product sku, seller sku, stock code, "
    "material, material number, matnr, internal reference, code article, codigo; "
    "product; item, items; article, artikel, produkt, produit, producto, articulo, produto, prodotto; "
    "upc, ean, gtin, barcode, plu; menu item, product/service, item name, product name, product title, "
    "lineitem name, row labels",
    "units": "net quantity, net qty, net units, net items sold; units, units sold, unit sales, quantity, "
    "quantity sold, qty, qty sold, sold qty, sold quantity, items sold, sales qty, sales quantity, "
    "sales units, item quantity, item qty, lineitem quantity, billed quantity, invoiced quantity, "
    "quantity invoiced, qty invoiced, menge, anzahl, absatz, verkaufsmenge, quantite, qte, cantidad, "
    "unidades, quantidade, quantita, aantal, antal, sold; quantity ordered, qty ordered, order quantity, "
    "order qty, quantity purchased, total quantity, sum of quantity, sum of qty, sum of units, stuck; sales",
    "price": "unit price, price per unit, einzelpreis, prix unitaire, precio unitario; "
    "price, preis, prix, precio, prijs, preco, prezzo; "
    "selling price, sell price, sale price, sales price, lineitem price",
    "promotion": "promotion, promo, on promotion, on promo, is promo, promo flag; deal, aktion",
    "in_stock": "in stock, is in stock, stock status; available, is available, availability",
    "out_of_stock": "out of stock, is out of stock, stockout, oos, sold out",
    "store": "store id, store number, store no, store nbr, store code, shop id; store, shop, filiale; "
    "store name, shop name, branch, branch id, branch code, outlet, outlet id, tienda, magasin; "
    "location, location id, location code, location name, pos location, pos location name, site, site id, "
    "plant, werk, standort, warehouse",
    "year": "year, iso year, jahr, annee, ano",
    "month": "month, monat, mois, mes",
    "time": "time, time utc, uhrzeit, transaction time, sale time, order time, zeit, heure, hora, ora, "
    "tijd; hour",
    "time_zone": "time zone, tz",
    "status": "financial status, order status, transaction status, receipt status, payment status, "
    "sale status, line status, order state, payment state; status, statut, estado, stato",
    "transaction_type": "transaction type, receipt type, event type, document type, entry type, line type, "
    "movement type, sale type, billing type, fakturaart, bwa, "
    "trans type, txn type, belegart, buchungsart, bewegungsart, vorgang; "
    "type, movement, typ, tipo",
    "voided": "void, voided, is void, is voided, cancelled, canceled, is cancelled, is canceled, "
    "cancelled at, canceled at, voided at, storno, storniert",
    "returned": "is return, is refund, return flag, refund flag",
    "unit_of_measure": "unit of measure, uom, sales unit, mengeneinheit; unit, einheit",
    "weight": "weight, net weight, weight kg, gewicht, poids, peso",
    "returned_units": "qty returned, quantity returned, returned qty, returned quantity, return qty, "
    "return quantity, units returned, returned units, items returned, qty refunded, quantity refunded, "
    "refunded qty, refunded quantity, refund qty, units refunded, items refunded, retourenmenge",
    "receipt": "receipt, receipt id, receipt no, receipt number, transaction, transaction id, "
    "transaction no, transaction number, ticket, ticket id, ticket no, ticket number, invoice, invoice no, "
    "invoice number, bon, bon nr, beleg, belegnummer; "
    "order, order id, order no, order number, document no, sale id",
    "client_id": "client id; store id; store number; store no; store nbr; store code; shop id; client; "
    "store; shop; filiale; id",
}
"""Accepted headers, in ranks that semicolons separate. Headers of the best rank in a file compete."""
