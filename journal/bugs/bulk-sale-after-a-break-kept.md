# A bulk sale in the months after a break raised the order

**Found by** an independent tester (a model) of the store agent's last fixes. No release has it.

**Symptom.** A product sold 20 units a day, nothing for 100 days, and then 2 a day. One sale of 60 on the eleventh day raised its order from 12 to 30.

**Cause.** The exception for a [returned product](returned-product-taken-as-bulk-sale.md) compared peaks with the earlier demand for 91 days after a break.

**Fix.** It holds only for the first six days or four weeks on sale. From then on, those periods show the demand.

**Test.** `test_bulk_sale_ten_days_after_a_break_does_not_raise_the_order`.
