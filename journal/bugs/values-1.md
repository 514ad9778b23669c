# values-1: ids from 0 sent traces to the wrong receivers

**Found** by a model that tested the clients' answers.

**How it showed.** Receivers had the ids 2, 0, 3, 1, and the recording was sorted along an axis `id`: the loss was 0.076 for 0.

**Cause.** Ids that count from 0 may be pandas' default, and so were dropped. The check for that case ran only for a table's headings.

**Fix.** It runs for an axis of ids too, and refuses if the receivers have those names in another order.

**Test.** The quick case `ids_from_0_lose_their_order`.
