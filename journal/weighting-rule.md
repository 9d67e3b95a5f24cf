# The weighting rule

## Problem

The first rule was FedAMP's kernel with a bandwidth per pair: weight = exp(-3 max(0, d / sqrt(r_i r_j) - 1)),
where d is the squared distance of two sketches and r a client's distance to its third neighbor. It is within
0.013 of the oracle's RMSE on fixed types. It fails when a store is not yet where it belongs: a store that
changed its type ended 0.234 above the oracle and a new store 0.143, and at their fifth sync 0% and 22% of them had
most of their neighbor weight on the right type.

The cause showed in the geometry. In a trained fleet, the squared distance between two types is 10 to 40 times
the squared norm of one update, and a training pass covers only 6 to 12% of that distance. After a change, the old
neighbors therefore stay nearest, and every blend undoes the pass. Any rule that ranks by distance alone has this
fixed point.

## Decision

Choose the weights that minimize an estimate of the blend's squared error: a quadratic program over the simplex, on
sketches. Its bias term is the distance between the blend and the client's upload, so an update that goes 10% of the
way to another type moves 10% of the weight there, and the move accumulates. With nothing else changed, changed
stores went from 0.234 to 0.003 above the oracle and new stores from 0.143 to 0.008.

The program alone fits each client's own noise and closes cliques. The terms that prevent this are in
`attention/adaptive.py`.
