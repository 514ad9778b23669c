# clients-10: idle connections used up a user's 256

- **Found by** a model, testing the clients.
- **How it showed.** 40 threads, or 300 unpickled futures, failed with "the limit", and locked the user out.
- **Cause.** Each client kept connections of its own, and a full node's refusal ended the call.
- **Fix.** A process has one pool for each set of credentials. A full node is passed over or tried again, and closes the user's longest idle connection.
- **Test.** `test_unpickled_futures_share_their_connections`, `Network.AFullNodeMakesRoomForTheNextTry`.
- **Cost.** A full node's refusal has another kind on the wire.
