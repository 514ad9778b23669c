# network-6: after a plug-in was built again, its job held the queue for ever

**Found** by a model, in a review of the network and the failure detector.

**How it showed.** All nodes restarted with a new build of a running job's plug-in. The job waited for "more nodes", and later results were held back.

**Cause.** Only a job that had never started could be refused for never fitting.

**Fix.** A started job is refused, and a fit keeps its preview, once no member has had its model's version for 30 s. A member that is down counts, since it may return with the old build. A started job that only lacks memory still waits, since a machine may be added; the manual now says so.

**Test.** `Endings.AStartedJobIsRefusedOnceNoMemberHasItsModel`, and the case `new_plug_in_build_holds_a_queue`.

**Cost.** An operator who starts all nodes without their plug-ins has 30 s to mend that.
