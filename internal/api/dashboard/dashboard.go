// Package dashboard holds the operator's web page. It has no build step, and loads nothing from other sites.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed index.html assets
var files embed.FS

// Files serves the page at / and its parts under /assets.
var Files = http.FileServerFS(files)
