package dashboard

import (
	"fmt"
	"html"
	"net/url"
)

// EncodeLinkFile returns an HTML file that opens the dashboard of the node at address, signed in with token.
//
// Browsers send no URL fragment to a server. Keeping the URL in a private file also keeps the token out of terminal
// logs and out of the browser's command line, which other users of the machine can read.
func EncodeLinkFile(address, token string) []byte {
	link := url.URL{Scheme: "https", Host: address, Path: "/", Fragment: url.Values{"token": {token}}.Encode()}
	return fmt.Appendf(nil, "<!doctype html>\n<title>Furrow</title>\n<meta http-equiv=\"refresh\" content=\"0; url=%s\">\n",
		html.EscapeString(link.String()))
}
