package rpc

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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

// remoteError is a handler's error as the caller sees it.
type remoteError struct {
	text     string
	sentinel error
}

func (e remoteError) Error() string { return e.text }
func (e remoteError) Unwrap() error { return e.sentinel }

// toStatus sends a handler's error as its sentinel, if any, and its text.
func toStatus(err error) error {
	if err == nil {
		return nil
	}
	kind := "" // any other sentinel says more than ErrUnreachable
	for text, sentinel := range sentinels {
		if errors.Is(err, sentinel) && (kind == "" || kind == ErrUnreachable.Error()) {
			kind = text
		}
	}
	return status.Error(codes.Aborted, kind+"\n"+err.Error())
}

func fromStatus(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	s := status.Convert(err)
	if s.Code() != codes.Aborted {
		return fmt.Errorf("%w: %s", ErrUnreachable, s.Message())
	}
	kind, text, _ := strings.Cut(s.Message(), "\n")
	return remoteError{text, sentinels[kind]}
}
