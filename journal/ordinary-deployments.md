# Path prefixes, letter case and NAT64

## A proxy's path prefix

The console and the share page loaded nothing behind `/karaoke/`, and every client refused a URL with a path.

| Option | Verdict |
|---|---|
| Read `X-Forwarded-Prefix` | Puts a request's header into pages and redirects, and the proxy must set it |
| A setting for the prefix | One coordinator could not serve two addresses |
| Only relative URLs | Chosen. A page's path must then be exact, so `/share/` and `/console/` redirect |

nginx's usual `proxy_pass http://upstream/` decodes the path, which turns the `%2F` of a user id into a separator. The example passes `$request_uri` on.
A trailing slash is ignored except in a `DELETE`, where an empty id at the end would otherwise name the parent resource.

## Letter case

Range units, media types, codings, `Expect` and the metrics' `Bearer` were compared exactly, each in its own place. The parser now lowers those values once.
Lowering a URL's host too was wrong: a node compares its `advertise` setting with the parsed address.

## NAT64

Mixers advertise IPv4 literals, so DNS64 never sees them. All three tests in `tests/regression/test_nat64.py` fail without the change.

| Option | Verdict |
|---|---|
| Advertise host names | Needs a name per mixer, and a lookup in each failover |
| `getaddrinfo` on the literal | Synthesizes on Apple's systems, and not with glibc |
| RFC 7050, as one more path of the session | The session would have to know the network |
| RFC 7050 below the sockets | Chosen. A send that has no IPv4 route is repeated with the prefix, and replies are mapped back |

That costs one failed system call per datagram on such a network, and a client returns to IPv4 at once. It does not help where IPv4 has a route that drops packets.
The tests use network-specific prefixes of 40, 64 and 96 bits: with `64:ff9b::/96`, their documentation addresses were unreachable, as RFC 6052 requires.
In one manual run on the same network, Chromium's room page sang without a change.
