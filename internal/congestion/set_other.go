//go:build !linux

package congestion

func set(int, Algorithm) {}
