# clients-14: in an outage, Python's short calls waited for ever, and `--follow` not at all

- **Found by** a model, testing the clients.
- **How it showed.** `cluster.status()` still waited after 90 s. `results --follow --timeout 4` gave up 0.2 s into an outage.
- **Cause.** Python set no timeout. An outage was counted from the start of a call, which a sound leader may hold for 5 s.
- **Fix.** The short calls get 30 s, as the commands do. The count begins with the first failure.
- **Test.** `Retry.CountsAnOutageFromItsFirstFailure`. Python's 30 s are shown only by the finder's case, `python_status_outwaits_an_outage`.
- **Cost.** Giving up takes one try longer.
