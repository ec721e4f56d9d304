//go:build !linux

package socket

func usageOf(uintptr) usage { return usage{} }
