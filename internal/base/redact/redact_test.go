package redact

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"furrow.example/furrow/task"
)

func TestCommonEncodingsAreRedacted(t *testing.T) {
	redactor := New(task.NewSecrets(map[string]string{"A": `p@ss "w'rd"/é`, "B": "{\nfirst line\nsecond line\n}\n"}))
	for text, expected := range map[string]string{
		`a p@ss "w'rd"/é b`:                     "a [secret] b",
		`"p@ss \"w'rd\"/é"`:                     `"[secret]"`,
		`"p@ss \"w'rd\"/\u00e9"`:                `"[secret]"`,
		`'p@ss "w\'rd"/é'`:                      `'[secret]'`,
		"//u:p%40ss%20%22w%27rd%22%2F%C3%A9@db": "//u:[secret]@db",
		"cEBzcyAidydyZCIvw6k=":                  "[secret]=",
		"{ 2: second line }":                    "{ 2: [secret] }",
	} {
		require.Equal(t, expected, redactor.RedactText(text))
	}
	err := redactor.RedactError(fmt.Errorf("first line: %w", fs.ErrClosed))
	require.EqualError(t, err, "[secret]: file already closed")
	require.ErrorIs(t, err, fs.ErrClosed)
}

func TestCredentialsOfAnAuthorizationHeaderAreRedactedWithoutItsScheme(t *testing.T) {
	redactor := New(task.NewSecrets(map[string]string{"HTTP_AUTHORIZATION": "Bearer 7c1f0a9e55"}))
	require.Equal(t, "the Bearer token [secret] has expired", redactor.RedactText("the Bearer token 7c1f0a9e55 has expired"))
}

func TestStreamIsRedactedHoweverItIsDivided(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := map[string]string{"A": rapid.StringMatching("[xy]{1,5}").Draw(t, "A"), "B": rapid.StringMatching("[xy]{1,5}").Draw(t, "B")}
		redactor, output := New(task.NewSecrets(values)), &strings.Builder{}
		writes := append(rapid.SliceOf(rapid.StringMatching("[xy.]{0,4}")).Draw(t, "writes"), "\n")
		writer := redactor.NewWriter(output)
		for _, text := range writes {
			_, err := writer.Write([]byte(text))
			require.NoError(t, err)
		}
		require.Equal(t, redactor.RedactText(strings.Join(writes, "")), output.String())
		require.Equal(t, strings.Count(strings.Join(writes, ""), "."), strings.Count(output.String(), "."))
		require.NotContains(t, output.String(), values["A"])
		require.NotContains(t, output.String(), values["B"])
	})
}

func TestValueThatTheEndOfStreamCutsOffIsRedacted(t *testing.T) {
	output := &strings.Builder{}
	writer := New(task.NewSecrets(map[string]string{"A": "correct-horse-battery"})).NewWriter(output)
	_, _ = writer.Write([]byte("login correct-horse-bat"))
	require.NoError(t, writer.Flush())
	require.Equal(t, "login [secret]", output.String())
}
