# Leads on the weights

**Found by** an independent tester (a model) who tested the weights, and had no time to show them.

| Lead | Result |
|---|---|
| The evaluation masks unobserved days before it splits a history | Shown, and fixed: one held-out sale turned a product's missing training days into zeros, for every method alike. The zeros after a product's last sale are now masked anew at each origin, and a product without any sale is not scored. The published tables were not measured again (`test_held_out_sale_changes_no_training_day`) |
| Squares of sketches underflow | Shown: at a scale of 1e-23 unrelated clients were blended. A nonzero sketch with a norm below 1e-19 is now saturated, so its client trains alone (`test_changes_whose_squares_underflow_blend_no_unrelated_clients`). Above that norm the weights are the same within 3e-7. Equal weights below it need a scale in each profile, whose energies are float32, and that stays open (`test_weights_do_not_depend_on_a_tiny_scale`) |
| Slowly training pairs and triples have over twice the squared error alone | Not reached. At rates of 0.02 and 0.05, after 40 and 150 passes, they had 0.37 to 1.15 of it with noise of 0.3, and 0.37 to 1.56 with noise of 0.03. A blend with an older upload slows the descent |
| Creating a `Sketcher` stalls the event loop | For 16 million parameters it takes 0.12 s of CPU, or 0.32 s under `int8`, once per federation and start |
| A rebuilt model's selection waits for the table on the event loop | True by reading, for at most one round's selections. Not measured |
| After a failed blend, a profile describes a model that nobody got | True by reading. Its effect on the weights was not measured |
