# A restore of a cluster's own backup hid a sender's last saved sample

**Found by** the model that tested the operator's tools. [Moving series with few replaced scrapes](restore-doubles-short-series.md) caused it.

**How it showed.** After a backup, a metric was deleted and its one sender went on. Another metric was replaced by another replica's scrapes. The restore exited with 0, and 13 of 58 series lacked their last saved sample in queries. 0.4.0 hides 11, since it [moves the whole stream](restore-hides-own-tenants-samples.md).

**Cause.** The sender's next sample was taken for a replacement of its last saved one. The series went to a spare stream, where the choice between replicas hid that sample.

**Fix.** A sample before or after all the saved ones is a replacement only if every saved time that the cluster lacks has one, and its offset equals one in a series that shows the other replica's scrapes. All series of a scrape share that offset.

**Not chosen.** Ignoring all such samples. A series with one replaced scrape would double again.

**Cost.** One replaced scrape at a series' end counts twice if no longer series shows its offset. Those timestamps could be one sender's.

**Test.** `TestSeriesThatTheirSenderCarriedOnDoNotFollowTheirStream`.
