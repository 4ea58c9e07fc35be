# MISS-317: a link gets 400 for an unknown parameter

**Found by.** A tester, on real processes.

**Symptom.** `&gclid=a&gclid=b` or `&discount=100%` made the audio fail, and the page lose its preview.

**Cause.** Only two families of names were removed before the query was parsed.

**Fix.** Every name that the path's routes do not accept is removed first.

**Cost.** A request with a link is matched against the routes twice.

**Tests.** `SharingTest.ALinkIgnoresUnknownParametersThatAreMalformedOrRepeated`.
