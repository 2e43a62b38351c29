# Scoped admin tokens, and the audit log

## Problem

One token authorized everything, so a dashboard or an app's agent that takes a snapshot could delete the fleet, and nothing recorded who had done what.
The options below were compared by reasoning. None was measured.

## Where a token is stored

| Option | For | Against |
| --- | --- | --- |
| Signed claims, with a list of revocations | No read per request | The list grows on every node, and a revocation is only as prompt as its propagation. |
| The database's header | It is backed up, and deleted with the database. | A new stored format that every login reads, and no location for a read-only token |
| A cluster setting | It works without the system range. | Every node holds and gossips all tokens. |
| **A record in the system database, read by each request** | A revocation is in force when it returns. No format changes, and an older binary ignores the records. | Scoped tokens need the system range, and are not backed up. |

The admin token still needs no storage, so an operator can repair a cluster whose system range is down.

Two bounds protect that range. A secret ends in a MAC, so an invented one is refused without a read. A genuine one, revoked or not, has a rate limit on each node.
The record's key is a hash of the secret, so neither the stored records nor the MAC's key give a valid token.

## A reused name

The first design compared the database's ID in a middleware, and then ran the operation by name. A deletion and a creation between the two would have let a token set another tenant's password.
The coordinator already reads the header before each change, and names that incarnation in its request. So the token's creation version travels in the context, and
the coordinator compares it with every header that it reads for that name. This needs no further request and no change of storage.

## Which clones

"A database and its clones" cannot mean every database that was copied from it, because a template's token would then reach every tenant. A token therefore lists the clones that it has created.

A clone has a budget of its own, so unlimited clones would be an unlimited budget. The token's record and the clone are in different databases, and no transaction covers both.
A creation first reserves one of 20 entries, which authorizes nothing, and confirms it with the clone's creation version afterwards. A failure between the two leaves a clone that only the operator can reach.
The opposite order could give the token a database that another client created first.

## The audit log

A replicated log would put each of 10,000 creations per second on one range, and would stop the API with that range. The records go to the query node's log instead.
A change is logged before and after its effect, because a crash can separate the two. There is no feed of these records in the API.
