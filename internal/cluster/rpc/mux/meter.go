package mux

// Tag is what the dialling end says of a call beside its name. It travels as the top byte of the call's id,
// which means nothing to the serving end otherwise.
type Tag uint8

const tagShift = 56

// Meter is told of a connection's frames, with their headers. It must not wait.
type Meter interface {
	// Tally returns what counts the frames of a call. The connection's mutex is held.
	Tally(name string, tag Tag) Tally
	// Late counts a frame of a message whose call has ended here.
	Late(bytes int)
	// Ended follows the last Tally.
	Ended()
}

// Tally counts for one call.
type Tally interface {
	Received(bytes int)
	Sent(bytes int)
}
