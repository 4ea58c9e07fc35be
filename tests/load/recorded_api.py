"""A backend's HTTP calls, each of which goes into a Testbed's history."""

import base64
import hashlib
import pickle
import random
import time


class RecordedApi:
    def __init__(self, testbed):
        self.testbed = testbed

    def call_api(
        self,
        operation,
        method,
        path,
        body=None,
        token=None,
        headers=None,
        coordinator=None,
        timeout_s=6,
        **fields,
    ):
        if coordinator is None:
            coordinator = random.randrange(len(self.testbed.api.urls))
        start_time = time.monotonic()
        status, response_headers, response = self.testbed.send_request(
            method, path, body, token, headers, coordinator, timeout_s
        )
        end_time, logged = time.monotonic(), response
        if isinstance(response, bytes):
            logged = {"size": len(response), "sha": hashlib.sha1(response).hexdigest()}
        elif status == 200 and "frames" in response:
            logged = {
                "count": len(response["frames"]),
                "members": sorted({frame["member_id"] for frame in response["frames"]}),
                "sha": hashlib.sha1(repr(response["frames"]).encode()).hexdigest(),
            }
        self.testbed.record(
            "http",
            op=operation,
            t0=start_time,
            t=end_time,
            path=path,
            body=body,
            headers=headers,
            coordinator=coordinator,
            status=status,
            response=logged,
            etag=response_headers.get("etag"),
            retry_after=response_headers.get("retry-after"),
            **fields,
        )
        return status, response

    def call_with_retries(self, *arguments, attempt_count=4, **fields):
        for _ in range(attempt_count):
            status, response = self.call_api(*arguments, **fields)
            if status not in (-1, 0, 429, 503, 504):
                break
            time.sleep(0.25)
        return status, response

    def list_pages(self, operation, path, key, limit, **fields):
        start_time, items, token = time.monotonic(), [], None
        for _ in range(200):
            status, page = self.call_with_retries(
                "page", "GET", f"{path}?limit={limit}" + (f"&page_token={token}" if token else "")
            )
            if status != 200:
                return None
            items += page.get(key, [])
            if not (token := page.get("next_page_token")):
                self.testbed.record(operation, t0=start_time, items=items, limit=limit, **fields)
                return items

    def read_final_take(self, take_id):
        """Stores the frames of every revision."""
        status, newest = self.call_with_retries(
            "take", "GET", f"/v1/takes/{take_id}", take=take_id, revision=None, is_final=True
        )
        if status != 200 or newest["state"] != "finished":
            return
        revisions = {}
        for revision in range(1, newest["revision"] + 1):
            _, take = self.call_with_retries(
                "take",
                "GET",
                f"/v1/takes/{take_id}?revision={revision}",
                take=take_id,
                revision=revision,
            )
            frames, token = [], None
            for _ in range(500):
                status, page = self.testbed.call_api(
                    "GET",
                    f"/v1/takes/{take_id}/frames?revision={revision}"
                    + (f"&page_token={token}" if token else ""),
                )
                if status != 200:
                    self.testbed.record(
                        "final_read_error",
                        take=take_id,
                        revision=revision,
                        status=status,
                        response=page,
                    )
                    break
                frames += [
                    (f["member_id"], f["segment"], f["frame_index"], base64.b64decode(f["payload"]))
                    for f in page["frames"]
                ]
                if not (token := page.get("next_page_token")):
                    revisions[revision] = (take, frames)
                    break
        path = self.testbed.output_directory / f"take-{take_id}.pickle"
        path.write_bytes(pickle.dumps(revisions))
