package rpc

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"driftwood.example/driftwood/internal/cluster/rpc/mux"
)

// sentinels is filled while packages initialise, and only read afterwards.
var sentinels = map[string]error{}

// NewError makes a sentinel that errors.Is still recognises after it has
// crossed the network. Call it only to initialise a package variable.
func NewError(text string) error {
	if sentinels[text] != nil {
		panic("rpc: two errors read " + text)
	}
	sentinels[text] = errors.New(text)
	return sentinels[text]
}

// ErrUnreachable means that a call got no answer. It may have taken effect.
var ErrUnreachable = NewError("node unreachable")

// ErrOldProgram comes with ErrUnreachable, of a node that has proved the secret.
var ErrOldProgram = errors.New("it runs a release before the eighth, beside which this program cannot run")

// remoteError is a handler's error as the caller sees it.
type remoteError struct {
	text     string
	sentinel error
}

func (e remoteError) Error() string { return e.text }
func (e remoteError) Unwrap() error { return e.sentinel }

// describe words a handler's error as its sentinel, if any, and its text.
func describe(err error) string {
	if err == nil {
		return ""
	}
	kind := "" // any other sentinel says more than ErrUnreachable
	for text, sentinel := range sentinels {
		if errors.Is(err, sentinel) && (kind == "" || kind == ErrUnreachable.Error()) {
			kind = text
		}
	}
	return kind + "\n" + err.Error()
}

// fromWire gives what the handler has said, io.EOF if that was nothing, and otherwise ErrUnreachable.
func fromWire(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	failure, said := errors.AsType[mux.Failure](err)
	if !said {
		return fmt.Errorf("%w: %s", ErrUnreachable, err.Error())
	}
	kind, text, _ := strings.Cut(string(failure), "\n")
	return remoteError{text, sentinels[kind]}
}
