# A coordinator that was moved onto a worker's machine stayed `RECOVERING`

**Found by** an independent tester (model), core.

**Symptom.** It logged "Waiting for a leader" while one ran. It joined once another coordinator had restarted with the new address.

**Cause.** Each copy of the template has every coordinator's founding identity. A founding member does not report its address, so the others kept the old one.
The manual's step omits `nodes/` for that reason, but did not cover a machine that already has the directory.

**Fix.** The manual now says to delete that unused node directory. The code is unchanged: two machines with one founding identity must not both be reachable, since that identity has one vote.

**Test.** None in the project. The tester's control, which follows the new step, joins.
