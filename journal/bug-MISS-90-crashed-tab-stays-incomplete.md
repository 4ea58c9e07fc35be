# MISS-90: the take of a crashed tab stays incomplete

A tab that crashes leaves no record of where its capture ended, and a browser has no equivalent of the native spool's exit record. Its frames are uploaded at the next visit. A tab that is closed completes its take.
