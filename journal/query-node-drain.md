# Draining query nodes

## Problem

A stopping query node closed each connection outside a transaction after 3 s, and the others after 13 s. A review (inherited figures) counted 2,054 `57P01` errors in 40,041 operations for a rolling restart of two nodes.
The protocol has no message that asks a client to reconnect, so any close by the server races with the client's next statement.

## Options

One run each of `TestDrainedQueryNodesFailNoStatement`: node-postgres, Prisma and pgx with three writers each, behind HAProxy with TLS, and one transaction of 17 s.

| Option | Result |
| --- | --- |
| Wait until the clients close their connections; pools with a lifetime of 5 s | No error in 14,397 inserts, and every acknowledged row stored. Chosen. |
| The same with a lifetime above the drain timeout, as with the pools' defaults | At the timeout: one failed statement and two idle-connection errors in Node.js, and at least one failed statement in pgx, among 13,332 inserts |
| The drain with the former `haproxy.lua` rule | The long transaction fails, because the script closes the connections of a node that is down for 12 s. A draining node now answers 410, which the script exempts. |
| Send the fatal error together with the last `ReadyForQuery` | Not built. pg-pool gives a released client to the next waiter before it reads the error. |
| Hand sessions to the new process | Not built. HAProxy passes TLS through, and crypto/tls cannot export a connection's state, so this needs a proxy that terminates the protocol, and a transfer of the session's state. It is the only remedy for a busy pool without a lifetime. |

The flag's default is 0 and `deploy/environment` sets it. Without a load balancer, clients reconnect to the draining node, and a service manager with a short stop timeout would kill the node before its last phase.
