# embers-1: paused peers move a job off a sound node

**Found** by a model working as a tester.

**How it showed.** Two nodes of three were paused for 4 s, and the job left the third. It is open, and no fix has been tried. 0.4.0 does not have it.

**Cause.** By reading, the fix of [residue-4](residue-4.md) blames a node if two members that are listed as up are silent. With most keepers paused, nobody can mark them down.

**Test.** `embers/paused_peers_move_a_job_off_a_sound_node`, which is expected to fail.
