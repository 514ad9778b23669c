# admin-5: a new machine at a dead keeper's address kept four keepers of five waiting

**Found** by a model working as a tester of 0.6.0.

**How it showed.** After a power cut, a new machine got a dead keeper's address and took its listed name. Nothing was served after 130 s. With that machine off, the four went on after a minute.

**Cause.** The minute was counted only while the keeper's name was silent.

**Fix.** A node that has a voter's name without filling its seat is an *impostor* (`etcd/founding`), and the minute runs while it answers.

**Test.** `GuardStory.OneThatOnlyTookThatNameKeepsNoFourOfFiveWaiting`.

**Cost.** None.
