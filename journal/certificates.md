# Certificates that change and expire

**The problem.** A trial renewed the nodes' certificates and forgot the registry's. When it expired, the open connections went on, the cluster said "healthy", a restart was called "safe", and the
restarted node could not rejoin. A renewal also dropped the host names and needed a rolling restart, and a server started with a key that did not fit, to log only "General OpenSslEngine problem".

## Showing an expiry

| option | verdict |
|---|---|
| Close connections when their certificate expires | Every status becomes true by itself, but a forgotten renewal becomes an outage at once. Rejected. |
| The registry's leader reads the certificates of its connections | A connection keeps showing the old certificate after a renewal, and relayed traffic shows the relay's. Rejected. |
| Carry the expiry in heartbeats | The registry logs heartbeats, and members send none. Rejected. |
| Each server reports what it has loaded, in a command of its own | Chosen. It is sent after each load, and once a minute in case a late copy overtook a newer one: 83 commands a second at 5,000 nodes, beside 10,000 heartbeats. |

The status that released clients decode has no room for a new reason. So such a node is shown as unreachable and such a member as down, which is what they are to anyone who connects anew, and the verdict on a restart
counts at least one stream at risk. `node list`, `safe-to-restart` and `certs status` name the certificate. It costs a secured status one more read of the registry.

## Loading without a restart

Every TLS context is built once, on a key manager and a trust manager that look up the latest files at each handshake. Rebuilding the contexts would have touched five ports and two kinds of link.
The files are read every 2 s. Two traps:

- A handshake asks for the chain and the key in two calls. Each reading of the files therefore has an alias of its own.
- A BoringSSL server takes its list of acceptable authorities when its context is built, and a caller withholds a certificate from any other. Servers now name none.

Open connections outlive a change of authority, so the last step of one is still a restart. `RenewalTest` covers all of this on real processes.
