"""flood.py URL TOKEN CONNECTIONS

Sends batches of 500 small appends on so many connections, each as soon as the last is answered, until it is killed.
"""
import http.client
import json
import os
import ssl
import sys
import threading
from urllib.parse import urlsplit

url, token, connections = urlsplit(sys.argv[1]), sys.argv[2], int(sys.argv[3])
body = json.dumps({"appends": [{"stream": f"loud/{index}", "events": [{"data": 1}]} for index in range(500)]})
tls = ssl.create_default_context(cafile=os.environ["CURL_CA_BUNDLE"])


def flood():
    connection = http.client.HTTPSConnection(url.hostname, url.port, context=tls)
    while True:
        try:
            connection.request("POST", "/v1/batch", body, {"Authorization": f"Bearer {token}"})
            connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            connection.close()


for _ in range(connections):
    threading.Thread(target=flood).start()
