package archive

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"io"
	"regexp"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/network/pki"
)

const (
	maxCredentialFileBytes = 256 << 10
	// The numbers of PEM blocks in the files of an authority and of a node.
	authorityBlockCount = 2
	nodeBlockCount      = 3
)

// tokenPattern matches an API token. A signature has about 95 characters, so the placeholders of a manual do not match.
var tokenPattern = regexp.MustCompile(`furrow1\.[\w~+-]+\.[A-Z2-7]+\.[\w-]{64}`)

// CheckNoCredentials refuses a valid archive that holds secrets which `furrow init`, `node enroll`, `token create` or `dev` wrote,
// under any name. They default to the working directory, so `artifact: .` would copy them to the nodes.
func CheckNoCredentials(archive []byte) error {
	_, err := visitEntries(bytes.NewReader(archive), checkEntryCredentials)
	return err
}

func checkEntryCredentials(header *tar.Header, reader io.Reader) error {
	if header.Size > maxCredentialFileBytes {
		return nil
	}
	content := make([]byte, header.Size)
	_, err := io.ReadFull(reader, content)
	if err == nil && holdsCredentials(content) {
		return errcode.New(errcode.InvalidArgument, "%s holds cluster credentials; give the code a directory of its own", header.Name)
	}
	return err
}

func holdsCredentials(content []byte) bool {
	content = bytes.ReplaceAll(content, []byte{0}, nil) // An editor may have saved the file as UTF-16.
	var blocks [][]byte
	for block, rest := pem.Decode(bytes.ReplaceAll(content, []byte("-----BEGIN"), []byte("\n-----BEGIN"))); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, pem.EncodeToMemory(block))
		// Each run of blocks is parsed by itself, because the file may be a concatenation.
		_, authorityErr := pki.ParseAuthority(bytes.Join(blocks[max(0, len(blocks)-authorityBlockCount):], nil))
		_, nodeErr := pki.ParseCredentials(bytes.Join(blocks[max(0, len(blocks)-nodeBlockCount):], nil))
		if authorityErr == nil || nodeErr == nil {
			return true
		}
	}
	return tokenPattern.Match(content)
}
