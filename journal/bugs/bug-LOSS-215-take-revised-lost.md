# LOSS-215: an upload to a moved take has no `take_revised`

**Found by.** A review of the manual, which stated it.

**Symptom.** The upload gets 200 while etcd is unreachable, and the event never appears.

**Cause.** The event was committed after the revision, and a failure was ignored.

**Fix.** The writer first puts a note with a random id in etcd, and the revision's document names that id. The writer, or a sweep every 5 s, exchanges the note for the event in one transaction. A note per revision, without the id, would let a slow second writer cause a second event.

**Cost.** An upload to a moved take gets 503 while etcd is unreachable, and costs one more commit and two more reads.

**Tests.** `ArchivedRevisionEvent.ExistsOnceWhereverItsWriterLosesEtcdOrDies`.
