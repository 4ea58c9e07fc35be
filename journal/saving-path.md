# The cost of saving frames on a mixer

Figures are measured unless labelled otherwise, on seven cores of a shared 32-core Xeon VM at 2.1 GHz, with a load average of 30 to 50.
The workload is `reference` without its fault, with three mixers and 992 singers. CPU time is per thread, over 8 s of singing, in us per singer-frame.

## TLS records

Each saved byte was copied three times per replica before the kernel got it: into the request, into OpenSSL's record, and out of that.
OpenSSL 3.0 also has no VAES code. Together that was about a fifth of the control thread's samples.

| Version, alternating | Control thread | Three stores |
|---|---|---|
| Before | 3.03, 3.16, 2.65 | 3.56, 3.51, 3.37 |
| libipsec-mb encrypts a request's parts into one buffer per thread, and decrypts records | 2.71, 2.29, 2.63 | 3.10, 2.90, 2.97 |

OpenSSL still performs the handshake and hands over the traffic secrets, as it would to the kernel. The bytes on the wire are the same,
which a test checks against OpenSSL's own record layer in both directions.

| Not built | Why not |
|---|---|
| An OpenSSL provider with the faster cipher | It keeps all three copies, and needs more code than the records |
| Kernel TLS | It needs a module that not every host has, and so a second path |
