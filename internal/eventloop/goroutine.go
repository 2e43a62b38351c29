package eventloop

// GetGoroutineID identifies the calling goroutine among those that exist. It is the address of its descriptor.
func GetGoroutineID() uintptr { return getGoroutine() }
