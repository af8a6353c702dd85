# Health checks counted as server errors

**Found by** a review of the known issues.

**How it showed.** `streamlift_http_server_errors_total` rose at every start of a node that was being probed.

**Cause.** It counted the 503 answers of `/healthz` and `/readyz`.

**Fix.** It leaves those paths out.

**Test.** `HttpApiTest.aFailedProbeIsNoServerError`.

**Cost.** None.
