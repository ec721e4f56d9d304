package web

import "regexp"

// address matches a URL, an IP address, a name with a port, and the name in a failed lookup.
var address = regexp.MustCompile(`[a-z]+://[^\s"]*[^\s":,]|\[[0-9a-fA-F:.%\w]+\](:\d+)?|\b\d+(\.\d+){3}(:\d+)?|[\w.-]*[a-zA-Z][\w.-]*:\d+\b|\b[0-9a-f]{1,4}(:[0-9a-f]{0,4}){2,7}|\blookup [\w-]+(\.[\w-]+)+`)

// WithoutAddresses makes the text of a problem fit for the public, by taking out what tells of the relay's own network.
func WithoutAddresses(text string) string { return address.ReplaceAllLiteralString(text, "[address]") }
