# A second tab sometimes missed a sign-in

**Found by** `test_tabs_share_the_sign_in_and_the_token_stays_private`, which failed twice on a loaded machine.

**Symptom.** After a sign-in in one tab, another one kept its sign-in form.

**Cause.** The token is split between local storage and a cookie. A tab that gets the storage event before the cookie finds no token, and a cookie sends
no event. That order was inferred from the code, and delaying the cookie gives the same symptom.

**Fix.** After the event, a tab waits for up to 10 s for the cookie.

**Test.** `test_tab_signs_in_although_the_cookie_arrives_after_the_storage_event`.
