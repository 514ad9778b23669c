# seats-6: two leaders take turns beside a link that is cut one way

**Open.** **Found** by a model that ran 832 new seeds of the simulator against its fixes. 0.4.0 has it too. Real nodes have not been tried.

**How it showed.** In `adhex_sim 7300146 --zones 3`, two leaders keep replacing each other. After 1,388 s the job is in its 57th epoch, and has not ended.

**Cause.** Not traced, and no fix has been tried.

**Test.** `seats/two_leaders_take_turns`, which fails. A change to the protocol can redraw that seed, so its passing would prove no fix.
