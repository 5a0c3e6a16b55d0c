package dashboard

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPageHasStrictPolicyUnderEveryPath(t *testing.T) {
	mux := http.NewServeMux()
	RegisterRoutes(mux)
	for _, path := range []string{"/", "/static/page.html"} {
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, http.StatusOK, response.Code)
		policy := response.Header().Get("Content-Security-Policy")
		require.Regexp(t, "default-src 'none'.*require-trusted-types-for 'script'", policy)
		require.NotContains(t, policy, "unsafe")
	}
}
