# No leader when only a removed replica had the end of a change

**Found by** an independent test of wallet replication, by a model, as a lead from [a report on braft](https://github.com/baidu/braft/pull/432).

**Symptom.** A wallet's only replica was replaced, and the new one crashed as it wrote the change's last entry. After its restart,
both ran, and neither became the leader. Any change that removes half of the members or more could end this way.

**Cause.** The new member had only the joint configuration, so it needed the old one's vote, which its shorter log could not get.
JRaft makes no candidate of a replica whose last configuration lacks it.

**Fix.** While no peer leads or has a longer log, and a new member lacks only entries of the last term, the removed replica is a candidate
under the joint configuration. As the leader it repeats the change, and steps down. An emptied new member does not count, because
it may have lost later commits.

**Failed attempt.** The removed replica voted for any candidate with the joint configuration. That passed without a reboot, but by the source a
rebooted member's [vote filter](../vote-filter.md) keeps it from standing while another log is longer.

**Test.** `MemberChangeTest.electsLeaderWhenOnlyRemovedReplicaHasEndOfChange`.

**Cost.** Each probe takes JRaft's lock once more, and the code writes one of JRaft's private fields.
