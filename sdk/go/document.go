package ledgerline

import (
	"encoding"
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"unicode/utf8"
)

// The encoder always escapes the two separators, and a MarshalJSON method usually escapes HTML.
// The first pair passes over an escaped backslash.
var unescape = strings.NewReplacer(`\\`, `\\`, `\u2028`, "\u2028", `\u2029`, "\u2029", `\u003c`, "<", `\u003e`, ">", `\u0026`, "&")

// documentText is [json.Marshal], but it refuses text that is not UTF-8, which that would replace.
// Nor does it escape more than it must, since the limit on a document's size counts what is sent.
func documentText(body any) (string, error) {
	var written strings.Builder
	encoder := json.NewEncoder(&written)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(body); err != nil {
		return "", err
	}
	text := strings.TrimSuffix(written.String(), "\n")
	// A bad byte becomes U+FFFD, which good text may have too.
	mayBeReplaced := strings.Contains(text, `\ufffd`) || strings.Contains(text, "\ufffd")
	if mayBeReplaced && hasBadText(reflect.ValueOf(body), map[visit]bool{}) {
		return "", errors.New("the document has text that is not UTF-8")
	}
	if strings.Contains(text, `\u`) {
		text = unescape.Replace(text)
	}
	return text, nil
}

// A visit is remembered because a value that marshals itself may have cycles.
type visit struct {
	kind    reflect.Type
	address uintptr
}

func hasBadText(value reflect.Value, seen map[visit]bool) bool {
	switch value.Kind() {
	case reflect.Invalid:
		return false
	case reflect.Interface:
		return hasBadText(value.Elem(), seen)
	case reflect.Pointer, reflect.Map:
		here := visit{value.Type(), value.Pointer()}
		if value.IsNil() || seen[here] {
			return false
		}
		seen[here] = true
	}
	if value.CanInterface() {
		if marshaler, ok := reflect.TypeAssert[encoding.TextMarshaler](value); ok {
			text, _ := marshaler.MarshalText()
			return !utf8.Valid(text)
		}
	}
	switch value.Kind() {
	case reflect.String:
		return !utf8.ValidString(value.String())
	case reflect.Pointer:
		return hasBadText(value.Elem(), seen)
	case reflect.Map, reflect.Slice, reflect.Array:
		for key, member := range value.Seq2() {
			if hasBadText(key, seen) || hasBadText(member, seen) {
				return true
			}
		}
	case reflect.Struct:
		for field, member := range value.Fields() {
			if field.Tag.Get("json") != "-" && hasBadText(member, seen) {
				return true
			}
		}
	}
	return false
}
