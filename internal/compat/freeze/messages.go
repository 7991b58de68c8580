package main

// The code that protoc wrote is the only text that a copy changes.

import (
	"regexp"
	"strings"
)

// A signature covers its message's name, so the copy's messages keep theirs. The global registry would refuse them as duplicates.
var ownRegistries = strings.NewReplacer(
	"protoimpl.TypeBuilder{", "protoimpl.TypeBuilder{\nTypeRegistry: new(protoregistry.Types),",
	"protoimpl.DescBuilder{", "protoimpl.DescBuilder{\nFileRegistry: new(protoregistry.Files),")

// The decoders repeat these two passages for every field, which would be a third of a copy. Each becomes a function.
const (
	varintPassage = `for shift := uint(0); ; shift += 7 {
		if shift >= 64 { return protohelpers.ErrIntOverflow }
		if iNdEx >= l { return io.ErrUnexpectedEOF }
		b := dAtA[iNdEx]
		iNdEx++
		NAME |= TYPE(b&0x7F) << shift
		if b < 0x80 { break }
	}`
	lengthPassage = `if NAME < 0 { return protohelpers.ErrInvalidLength }
	postIndex := iNdEx + NAME
	if postIndex < 0 { return protohelpers.ErrInvalidLength }
	if postIndex > l { return io.ErrUnexpectedEOF }`
)

var passagesAsFunctions = `
func readVarint[TYPE ~int | ~int32 | ~int64 | ~uint32 | ~uint64](dAtA []byte, l int, at *int, into *TYPE) error {
` + strings.NewReplacer("iNdEx", "*at", "NAME", "*into").Replace(varintPassage) + `
return nil
}
func findEnd(l, iNdEx, length int) (int, error) {
` + strings.NewReplacer("return", "return 0,", "NAME", "length").Replace(lengthPassage) + `
return postIndex, nil
}
`

// matching matches a passage however it is spaced, with any names for NAME and TYPE.
func matching(passage string) *regexp.Regexp {
	pattern := strings.Join(strings.Fields(regexp.QuoteMeta(passage)), `\s+`)
	return regexp.MustCompile(strings.NewReplacer("NAME", `([\w.]+)`, "TYPE", `[\w.]+`).Replace(pattern))
}

// adaptMessages rewrites a file of messages.
func (f *file) adaptMessages() {
	body := ownRegistries.Replace(f.body.String())
	body = matching(varintPassage).ReplaceAllString(body, "if err := readVarint(dAtA, l, &iNdEx, &$1); err != nil { return err }")
	body = matching(lengthPassage).ReplaceAllString(body, "postIndex, err := findEnd(l, iNdEx, $1)\nif err != nil { return err }")
	f.body.Reset()
	f.body.WriteString(body + passagesAsFunctions)
	f.imports[`"google.golang.org/protobuf/reflect/protoregistry"`] = true
}
