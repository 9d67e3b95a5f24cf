# Hanging blends of several federations stopped the others

Two limits against overload let a few federations stop a node. Tests on one node, whose separate blends hang for chosen federations, showed both.

| Cause | Effect | Fix |
|---|---|---|
| No round started above 32 separate blends, which six federations can have | No upload was saved until one of those blends timed out | Rounds always start. Above 32 only a federation without an unfinished blend starts one, and above 64 none does |
| A link runs the blends of four federations at a time, and a round with one federation counted as one of them | Four federations withheld the models of a fifth, whose inputs were in memory | While a link has no free key, such a round is a shared blend |

Removing the limits would bring back the threads of [the collapse](../vendor-load.md). They still bound threads and channels, and nothing changes below them.

What remains: a blend that needs the disk waits behind four that hang, on each holder. Above 64 separate blends, every model on that node waits.
The behavior above 32 is not measured under load.
