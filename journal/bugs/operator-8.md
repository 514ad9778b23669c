# operator-8: one host counted as two after its addresses had changed

**Found** by a model that tested the operator's tools.

**Seen.** Two nodes on one host were restarted after it had got another address. `submit` then waited for a second machine for ever.

**Cause.** The first node to join again had a new name for its machine, and was compared with the other's old record.

**Fix.** A second machine is one that differs from the running leader's own. Each node's record says whether there has been one, so a new leader need not compare names; only older records are still compared.
A cluster of one machine wants one keeper, whatever its nodes call that machine.

**Test.** `OneMachine.StaysOneUnderANewNameAndRemembersASecond`. **Cost.** A field in the nodes' records.
