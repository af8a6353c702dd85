# Connections that sent nothing stopped a node

**Found by.** The outside review of `90fe847`.

**What.** A stranger opened connections to both ports, and the node stopped with "Too many open files".

**Cause.** The budgets assumed 20,000 open files, and counted a connection only from when its thread took it until it was evicted. Accepting waited for neither that nor the close.

**Fix.** `Descriptors` counts each connection from its accept to its real close, and stops accepting at the bound. The budgets follow the process's real limit, and leave 2,000 files for the rest.

A registry member's port had the same hole: with 4,096 open files, idle connections made a snapshot fail, which stopped the member. It now counts in the same way.

**Tests.** `HttpPortTest`, and the registry's `PortTest`.

**Cost.** With 20,000 open files a node takes about 15,100 native and 2,800 HTTP connections, where it took 16,000 and 3,000.
