# WRONG-238: a loud MP3 is stored clipped, and a 5.1 song as quiet mono

**Found by.** A tester, from the reports of other systems' users.

**Symptom.** A file that decodes to +4.3 dBFS was clipped. A 5.1 file lost its sides and 16 dB.

**Cause.** The samples were written as 16 bits without a look at their peak, and over two channels were averaged.

**Fix.** A track above full scale is encoded again, lowered by its peak. Channels are mixed down by their layout, as in ITU-R BS.775.

**Cost.** Such a file is decoded twice. It gets another id than the former release gave it, so adding it again after a deletion does not restore the backing of earlier takes.

**Tests.** `BackingTrackTest.AFileAboveFullScaleIsLoweredInsteadOfClipped` and `SurroundChannelsStayOnTheirSides`.
