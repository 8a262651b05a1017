# A leader that reached no worker kept leading

**Found by:** an independent tester (model), durability. Every submission was refused for 75 s, although both followers reached all workers.

**Cause.** Leadership depended only on Raft's traffic, and followers dropped the heartbeats that they received.

**Fix.** A follower tells its peers every 2 s how many workers write to it, which they do only while they hear no leader. A leader to which fewer than two failure domains answer steps down after four intervals in which a follower hears more workers.

**Rejected or wrong.** Stepping down whenever no worker answers would cause endless elections while the workers are merely stopped. Stepping down for any better-connected follower could cause them under overload.

**Cost.** About 10 s without service. Coordinators now connect to each other's worker port.

**Test:** `PartialCutScenarioTest`, `StepDownTest`.
