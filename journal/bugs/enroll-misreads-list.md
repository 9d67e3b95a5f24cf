# `client enroll --list` enrolled other ids than the list had

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** Idaho's `ID` was taken for the header, so `CA` and `NV` were enrolled. An id `shop` dropped all lines above it. Under `ID,Store` the names
were enrolled, and two stores in Springfield got one token. A row `Total` was enrolled. All with exit status 0.

**Cause.** The list used the sales reader's search for a header, which takes the first row that names all required columns. A sales file has three such
columns, but a list has one, so a single cell sufficed. Duplicates were merged silently.

**Fix.** Without `--column`, the reader refuses: a generic header (`id`, `store`, `shop`...) below a row as wide as itself, or in a row that has digits where
the rows below have them; a one-column header below a valid id, or a generic one above ids without digits; two generic headers; and a repeated id in a table
with several columns. A label of a total is always refused, unless `--no-header` is given.

Falling back to "one id per line" for a doubtful header was my first idea. It would enroll a title and the real header, and an id cannot be removed.

**Cost.** Some lists that were read rightly now need `--column`, such as `store` above ids without digits. A table without a header whose first row has such
a word, and no digit anywhere, is still taken to have one: nothing in the file tells the two apart.

**Tests.** `test_bad_client_list_names_the_cause`, `test_client_list_whose_header_is_certain_or_named`.
