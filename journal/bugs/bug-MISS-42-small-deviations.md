# MISS-42: five small deviations in downloads, exports and settings

## Found by

Independent testers, HTTP API and operator's tools; each seen once.

## Symptom

- An unsatisfiable `Range` got 416 ahead of a 412 or 304.
- `Content-Type: Audio/MPEG` got 413.
- The singer `con.x` got the file `con.x.wav`, which is a device on Windows.
- A signal to `take export` left its temporary files.
- Errors about TLS files did not name their settings.

## Cause

Preconditions were evaluated only for 2xx responses. The media type was compared by case. Only a whole name was compared
with the device names. The export had no signal handler. The TLS loader's error was passed on unchanged.

## Fix

In that order: a 416 carries the ETag and is subject to the preconditions; the type is compared without case; a dot
after a device name becomes `_`; SIGINT and SIGTERM cancel the export, and a second signal ends it at once; the errors
name the keys.

## Cost

An interrupted export exits with 1.

## Test

`RevisionDownloadTest.PreconditionsAreEvaluatedBeforeTheRange`, `HttpTest.StreamsAnAudioBodyWhateverTheCaseOfItsType`,
`ExportTest.AnyMemberNameGivesADistinctFileInTheOutputDirectory`, `CliTest.test_interrupted_export_leaves_no_file` and
`RealProcessCommandTest.NodesRefuseUnsafeAndMalformedSettings`.
