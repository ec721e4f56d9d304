package memory

// GrowStack begins a short-lived goroutine that is about to go deep, as into TLS or a call between nodes.
// Its stack would otherwise double several times, and each time the runtime looks up every frame on it.
//
//go:noinline
func GrowStack() {
	var room [12 << 10]byte
	keep(&room[len(room)-1])
}

//go:noinline
func keep(*byte) {}
