# Empty WebSocket frames take a query node's processors

**Found by** an independent tester (a model).

**How it shows.** While 32 connections without a login send empty frames, a neighbor's point read takes hundreds of milliseconds.

**Cause.** Only a frame's payload reached the session, which paces and charges input. Pings, pongs and empty continuations had the same gap.

**Fix.** `frameLimiter` reads the bytes of a connection that its payload does not account for at 1 KiB/s, and counts a pong as 64 bytes. A session is charged 1 µs for each frame with payload.

**Cost.** After a burst of 16 KiB, a connection with more than about 14 pings a second is read slowly.

**First attempt.** Each byte of payload paid for three of the transport. A second tester (a model) showed that this throttled frames of one byte, and let large messages pay for thousands of empty frames. A receipt now pays for its own bytes and one header.

**Tests.** `TestOnlyFramesWithoutPayloadAreLimited` and test/bugs/containment/empty_websocket_frames_delay_neighbor, payload_credit_admits_empty_websocket_frames and clients/small_websocket_frames_are_throttled.
