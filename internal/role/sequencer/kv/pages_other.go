//go:build !linux

package kv

func preferHugePages([]byte) {}
