# slots-1: a job that ended its beat for a second machine then threw it away (also slots-2)

**Found** by a model that tested the fixes of stages-1 to -4.

**How it showed.** slots-1: a gradient with a speck of tissue began again while it wrote its result. slots-2: on one machine, a small job waited for the whole beat of a large one with a speck.

**Cause.** The first fix of stages-3 put off every yield of such a job, whatever its cause, and only while it computed.

**Fix.** A second machine is now an order of its own (`Order::start_saving`), which has no deadline, since nobody waits for it. Any other yield keeps its deadline, also if it comes later.

**Test.** `UnsavedStretches.ASecondMachineCostsAJobWithAnIslandNoWork` and `ItStillGivesWayToAnotherJob`, and the cases `finished_job_begins_again` and `small_job_waits_for_a_speck`.

**Cost and what is left.** On one machine, a job with a speck that gives up memory begins its beat again.
