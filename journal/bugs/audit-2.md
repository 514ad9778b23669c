# audit-2: a paused gradient passed for a result

- **Found by** a model, checking a record of clients' requests against the promises.
- **How it showed.** `result --preview` of a gradient that waited for its cotangent wrote a folder with a digest and no gradient.
- **Cause.** Python fetched a paused job's maps with the preview's request.
- **Fix.** `GetResult` has a flag of its own for them, which the command and `Future.preview` never set.
- **Test.** `test_a_paused_gradient_has_no_preview`.
- **Cost.** A field in the protocol.
