// Package dashboard serves the web dashboard: static files that hold no data, and so need no token. The page polls
// GetOverview with a token, like any other client of the API.
package dashboard

import (
	"embed"
	"net/http"
)

// contentSecurityPolicy allows only this node's own files. Trusted Types without any policy make the browser refuse
// every API that parses a string as HTML, so text from users cannot become markup even through a mistake in the scripts.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var files embed.FS

// RegisterRoutes serves the page at / and its files under /static/.
func RegisterRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, "page.html")
	})
	mux.HandleFunc("GET /static/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, request.PathValue("name"))
	})
}

func serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	http.ServeFileFS(writer, request, files, "static/"+name)
}
