# Extending the catalog

## Problem

The initial parameters held a digest of the first catalog only. Two stores that had appended different products
trained the same embedding rows for them, and were blended without a warning.

## Options

| Option | Why not, or why |
|---|---|
| Require the whole catalog to equal the first | Every new product needs a new federation, which loses what was learned |
| Each store uploads its digest, and the cluster blends only equal ones | The cluster would know the forecaster, and each rollout would split the fleet in two |
| A checksum in the catalog file | Head office can issue two different extensions, and neither store can tell |
| A product's row is the hash of its code | No order to keep, but products collide, and every existing model loses its rows |
| A federation setting that lists the registered catalogs | Chosen |

None of the first four was built. A store shares the longest registered catalog that its own begins with, and treats later rows as unlisted products, so
a wrong or early catalog costs some learning and never a wrong blend. The setting keeps eight digests, since a digest of the newest catalog alone
cannot confirm an older, shorter one. The node accepts only a change that appends one digest, so of two concurrent extensions one fails.

A store uploads the digest that it has confirmed in the fingerprint tensor, which is never blended and so comes back with
its model. It asks the cluster for the list only while its catalog is longer than that, so a usual cycle has no extra request.

Release 0.1.0 counted a catalog's last row `Total` as a product. Dropping that row would have stopped those
federations, so a fingerprint also matches if its last product is the file's total label.
