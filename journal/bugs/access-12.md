# access-12: any local account could keep a node from starting

- **Found by** a model, reviewing access.
- **How it showed.** With one abstract socket's name taken, a node gave up after 30 s. With another, it took the stranger's name for its machine.
- **Cause.** It trusted any socket of those names, and any account can bind them.
- **Fix.** Names are random, and signed with the authority's key. Nodes that start together take turns by signed claims, which last 10 s, so there is no fixed name to hold. A stranger can still show again a name that a node of this cluster has shown.
- **Test.** `MachineName.IgnoresSocketsThatAreNotSigned`, `MachineName.IsOneForNodesThatStartTogether`.
- **Cost.** Nodes of this release don't see the names that those of 0.2.0 show.
