# A coupon under its product's code cancelled the sale

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** A sale and its coupon, with one unit and a negative price, counted as 0 units. Release 0.3.0 counted 2.

**Cause.** Every negative amount was a return, whatever its size.

**Fix.** A row with positive units whose negative price is under half of its product's lowest price has 0 units, with a warning, if the product has a sale on that day. Without that condition, an existing test's partial refund was no return. A column or option that calls it a return still decides.

**Cost.** A coupon for half of the price or more is still a return, and an unlabeled refund of under half beside a sale is not.

**Test.** `test_coupon_under_the_code_of_its_product_is_no_return`.
