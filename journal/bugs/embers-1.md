# embers-1: paused peers moved a job off a sound node

**Found** by a model working as a tester.

**How it showed.** Two nodes of three were paused for 4 s, and the job left the third. 0.4.0 does not have it.

**Cause.** The fix of [residue-4](residue-4.md) blames a node if two members that are listed as up are silent. With most keepers paused, nobody can mark them down, and the leader acted on that word as soon as they woke.

**Fix.** The leader moves a job off a stuck node only once its own writes to the records have had no gap of 2 s for three limits of silence (`Recorder::steady_for`). A node's word that it is cut off lasts for two. A pause of the leader, a lost quorum and a new term all begin that time anew.

**Not chosen.** Blaming a node only if its peers' machines acknowledge nothing. A paused virtual machine acknowledges nothing either.

**Test.** `StuckNode.IsNotLeftForWhatItMetWhileMostKeepersWerePaused`, and `network/paused_peers_move_a_job_off_a_sound_node`, which failed in two runs of two, and holds in five of five.

**Cost.** A node that is really cut off is left up to three limits later, if the lead has just changed or stood still. While the records keep stalling for 2 s, it is not left.

**Left,** by reading. If steps' saves have failed for over five limits, the node's word lasts until one succeeds. So a longer pause still moves a job whose next save is not due within three limits.
