package postgres

import (
	"regexp"
	"strings"
)

// To PostgreSQL all beyond ASCII is a letter, and a string keeps its escapes if it is continued.
const (
	letters  = `A-Za-z_[:^ascii:]`
	escaping = `'(?:[^'\\]|\\.|'(?:\s|--[^\r\n]*[\r\n])*')*'`
)

func tokenWith(plainString string) *regexp.Regexp {
	return regexp.MustCompile(`(?s)--[^\r\n]*|/\*|[eE]` + escaping + `|` + plainString + `|"[^"]*"|;` +
		`|\$(?:[` + letters + `][\d` + letters + `]*)?\$|[` + letters + `][\d$` + letters + `]*`)
}

var (
	// By the setting standard_conforming_strings.
	tokens      = map[bool]*regexp.Regexp{true: tokenWith(`'[^']*'`), false: tokenWith(escaping)}
	commentMark = regexp.MustCompile(`/\*|\*/`)
	toSavepoint = regexp.MustCompile(`(?i); rollback( work| transaction)? to `)
	ending      = regexp.MustCompile(`(?i); (abort|commit|end|prepare transaction|rollback) `)
)

func endsATransaction(query string, hasStandardStrings bool) bool {
	token := tokens[hasStandardStrings]
	next := func(pattern *regexp.Regexp) (text string) {
		if at := pattern.FindStringIndex(query); at != nil {
			text, query = query[at[0]:at[1]], query[at[1]:]
		}
		return text
	}
	words := []string{";"}
	for text := next(token); text != ""; text = next(token) {
		switch {
		case text == "/*":
			for depth := 1; depth > 0; {
				if next(commentMark) == "/*" {
					depth++
				} else {
					depth--
				}
			}
		case text[0] == '$':
			_, query, _ = strings.Cut(query, text)
		case !strings.ContainsAny(text, `-'"`):
			words = append(words, text)
		}
	}
	return ending.MatchString(toSavepoint.ReplaceAllString(strings.Join(words, " ")+" ", ""))
}
