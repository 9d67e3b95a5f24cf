# Leads on the weights

**Found by** an independent tester (a model) who tested the weights, and had no time to show them.

| Lead | Result |
|---|---|
| The evaluation masks unobserved days before it splits a history | Shown, and fixed: one held-out sale turned a product's missing training days into zeros, for every method alike. The zeros after a product's last sale are now masked anew at each origin, and a product without any sale is not scored. The published tables were not measured again (`test_held_out_sale_changes_no_training_day`) |
| Squares of sketches underflow | Shown: at a scale of 1e-23 unrelated clients were blended. A nonzero sketch with a norm below 1e-19 is now saturated, so its client trains alone (`test_changes_whose_squares_underflow_blend_no_unrelated_clients`). Above that norm the weights are the same within 3e-7. Equal weights below it need a scale in each profile, whose energies are float32, and that stays open (`test_weights_do_not_depend_on_a_tiny_scale`) |
| Slowly training pairs and triples have over twice the squared error alone | Not reached. At rates of 0.02 and 0.05, after 40 and 150 passes, they had 0.37 to 1.15 of it with noise of 0.3, and 0.37 to 1.56 with noise of 0.03. A blend with an older upload slows the descent |
| Creating a `Sketcher` stalls the event loop | For 16 million parameters it takes 0.12 s of CPU, or 0.32 s under `int8`, once per federation and start |
| A rebuilt model's selection waits for the table on the event loop | True, and only a delay. A selection takes 0.2 ms, or under 3 ms with `neighbor_count` 256, among 500 clients. A round of 32 then holds the table for 6 or 90 ms (derived), against a failure timeout of 500 ms |
| After a failed blend, a profile describes a model that nobody got | [Shown, and fixed](rebuilt-model-has-unlike-inputs.md) |
| `compare_methods` ignores `settings.encoding` | Already fixed (`test_encoding_of_the_settings_is_evaluated`) |
| Under `fedaghn`, an upload just below 1e15 gets an ordinary weight | Already fixed (`test_one_large_upload_reaches_no_other_model_and_isolates_nobody`) |
| A federation of zeros has no limit for separately trained networks | Already fixed (`test_blend_cancels_a_tenth_of_separately_trained_layers_beside_shared_ones`) |
| The isolation may fail with `int8`, or after a restart | Refuted on a one-node cluster that was killed after 15 of 30 passes, in both encodings. Eight distinct clients kept a self weight of 1, and had at most 1.004 times their error alone. 30 clients that had become alike stayed pooled, at 0.57 |
| The isolation may fail after an upgrade, or with profiles of version 2 | Already tested (`test_alike_clients_of_an_earlier_release_are_not_isolated`, `test_fleet_that_an_earlier_release_has_averaged_separates`). A slow fleet stays open (`test_slow_fleet_that_an_earlier_release_has_averaged_separates`) |
| The isolation may fail when the data changes | Shown. [Mostly fixed](noisy-clients-that-become-alike-stay-isolated.md) for clients that become alike, and open for those that become distinct (`test_clients_that_become_distinct_do_as_well_as_alone`) |
| Large or long-running fleets of real store agents may be isolated | Not reached on a one-node cluster, with synthetic seasonal stores, the agent's training and noise, and `int8`. Of 400 stores in 20 passes, none had a self weight above 0.95 after the first pass. Of 20 stores in 300 passes, at most one at a time had that from the fifth pass on, and the median stayed near 0.35. The stores used the library and fixed histories, not agent processes |
| Alike pairs that share 80 to 90% of their rows have more error than in 9cf71ff | [Shown, and open](pairs-with-shared-rows.md) |
| The reader's older rule for product weights ignores rounding | [Shown, and fixed](light-package-stops-store.md) |
