"""Links, revocations and the saved mix, for api_test.py."""

import unittest

from local_cluster import Cluster


def check_sharing(test: unittest.TestCase, cluster: Cluster, take_id: str) -> None:
    """The user "ana" must be a singer of the finished take."""
    result = cluster.run_cli("take", "link", take_id, "--permanent", "--mix-only", "--editor=ana")
    share_url, edit_url = result.stdout.split()
    viewer = {"take_id": take_id, "token": share_url.split("token=")[1]}
    singer = {"take_id": take_id, "token": edit_url.split("#edit=")[1]}
    link = cluster.call_api("get_link", **singer)
    test.assertNotIn("expires_unix_ms", link)
    test.assertEqual(cluster.call_operation("get_mix", **viewer).status, 403)
    test.assertEqual(cluster.call_api("get_take_song", **viewer)["title"], "")

    mix = {"singers": [{"member_id": link["member_id"], "pan": -1, "passes": []}]}
    etag = link["saved_mix"]["etag"]
    test.assertEqual(cluster.call_operation("save_mix", mix, **viewer).status, 403)
    cluster.call_api("save_mix", mix, if_match=etag, **singer)
    test.assertEqual(cluster.call_api("get_saved_mix", **viewer)["mix"], mix)
    test.assertEqual(cluster.call_operation("save_mix", {}, if_match=etag, **singer).status, 412)

    path = f"/v1/takes/{take_id}/link?token={viewer['token']}&utm_term=5%&utm_term=b"
    response = cluster.send_request("GET", path, {"Origin": "https://app.example.com"})
    test.assertEqual((response.status, response.headers["access-control-allow-origin"]), (200, "*"))

    other = {"take_id": take_id, "token": cluster.call_api("create_link", take_id=take_id)["token"]}
    test.assertNotEqual(cluster.run_cli("take", "revoke", take_id).returncode, 0)
    test.assertEqual(cluster.run_cli("take", "revoke", take_id, "--link", edit_url).returncode, 0)
    for arguments, expected_status in ((viewer, 403), (singer, 403), (other, 200)):
        test.assertEqual(cluster.call_operation("get_take", **arguments).status, expected_status)
    cluster.call_api("revoke_links", {"revokes_all": True}, take_id=take_id)
    test.assertEqual(cluster.call_operation("get_mix", **other).status, 403)
