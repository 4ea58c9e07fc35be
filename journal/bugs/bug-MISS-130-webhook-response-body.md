# MISS-130: the webhook sender buffered a response of up to 1 GiB

Found by reading. The sender used `http::Client::send_request`, which collects the whole body, for up to 256 requests at a time. It needs only the status and `Retry-After`.

A lower limit in that call would fail a 2xx response with a long body, and retry its event for as long as the log has it. So the sender opens a stream instead, and discards up to 64 KiB
for about a second, which lets the connection be reused. A longer or slower body closes the connection, and the status still counts.

Test: `WebhookTest.EndlessResponseBodyIsCutAndTheEventIsDelivered`.
