# A WebSocket's Close frame canceled nothing

**Found by** an independent tester (a model) of clients and protocols. After `Client.end()` of Neon's driver, a waiting `UPDATE` committed.

**Cause.** Nothing read frames during a statement, and the client keeps TCP open until the server answers its Close.

**Fix.** A goroutine reads up to 64 KiB ahead, and the session's check for a disconnection asks it. The first version closed the stream during that
read, which drops the connection without a Close frame.

**Cost.** Three goroutines and 8 KiB per WebSocket. A Close behind more than 64 KiB of unread messages is seen only when they have been read, as a closed TCP connection is behind a full window.

**Second version.** An independent tester (a model) of apps hid the Close behind 12 small frames, because the queue held eight chunks of any size. It now joins them.

**Tests.** `TestWebSocketCloseFrameCancelsStatement`, test/bugs/clients/websocket_close_does_not_cancel and websocket_pipeline_hides_close.
