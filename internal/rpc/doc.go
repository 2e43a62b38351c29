// Package rpc is the node-to-node transport: calls, one-way messages and byte streams over TCP.
//
// Many goroutines share one connection, and the frames that they queue during a write leave together in the next.
// Nothing but the wait for a reply and a stream ever blocks on the network. Handlers run on the connection's reader goroutine, so
// a short request costs no goroutine hand-off. Each Lane has its own connection, and a large call or reply travels in
// fragments between the small ones.
//
// A connection opens on first use and closes when idle. While traffic is unanswered, pings detect a paused or
// unreachable peer and fail its calls.
package rpc
