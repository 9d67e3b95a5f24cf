# The baseline commit

`baseline` is c9c61ab959c43611977d7777602a3c34394cdd77: the first commit with the whole sync path, the demo, the closing
burst, the docs on the architecture, the promises and the API, and the journal entries on the ledger, the
durability rule and the weighting rule. Later versions are measured against it.

The plan was to build the broadcast design first and to compare the others with it. Counting bytes and memory on
paper already ruled it out for ten times Fenlow, so parameter slices were built directly and broadcast became an
experiment (blend-placement.md). The first round of profiling also came before the tag, since the documents were
finished later than the code. The first closing burst ran on e60b4d4e2cd3e694815a7daf5861c29cd32163db, which is
the better starting point for the gains in sync-cpu.md.
