package api

import (
	"bytes"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACommandsFormIsBoundedAndLeavesNoFile(t *testing.T) {
	temporary := t.TempDir()
	t.Setenv("TMPDIR", temporary)
	s := New(Config{})
	echo := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.FormValue("selector")) })
	s.MountForTenant("POST /admin", Admin, echo)
	s.MountForTenant("POST /rules", Rules, echo)
	s.Mount("POST /operator", Admin, echo)
	s.MountForTenant("POST /upload", Rules, Upload{http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) })})
	post := func(path, contentType, body string) *httptest.ResponseRecorder {
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Content-Type", contentType)
		s.ServeHTTP(w, r)
		return w
	}
	const plainType = "application/x-www-form-urlencoded"
	plain := func(padding int) (contentType, body string) {
		return plainType, "selector=up&padding=" + strings.Repeat("x", padding)
	}
	withFile := func(padding int) (contentType, body string) {
		var text bytes.Buffer
		form := multipart.NewWriter(&text)
		require.NoError(t, form.WriteField("selector", "up"))
		file, err := form.CreateFormFile("padding", "padding")
		require.NoError(t, err)
		_, _ = file.Write(make([]byte, padding))
		require.NoError(t, form.Close())
		return form.FormDataContentType(), text.String()
	}

	for path, most := range map[string]int{"/admin": maxFormBytes, "/rules": maxFormBytes, "/operator": operatorFormBytes} {
		for _, encode := range []func(int) (string, string){plain, withFile} {
			contentType, body := encode(most - 1000)
			require.Equal(t, "up", post(path, contentType, body).Body.String(), path)
			for _, padding := range []int{most, 40 << 20} {
				contentType, body = encode(padding)
				require.Equal(t, http.StatusBadRequest, post(path, contentType, body).Code, path)
			}
		}
	}
	left, err := os.ReadDir(temporary)
	require.NoError(t, err)
	require.Empty(t, left)

	_, file := plain(2 * operatorFormBytes) // curl gives any file that type.
	require.Len(t, post("/upload", plainType, file).Body.String(), len(file))
}
