package ledgerline

import (
	"encoding/json"
	"testing"
)

func TestADocumentIsSentNoLongerThanItWasRead(t *testing.T) {
	for want, body := range map[string]any{
		`"<td>&</td>"`:     "<td>&</td>",
		`["<td>"]`:         json.RawMessage(`["<td>"]`),
		"\"\u2028\ufffd\"": "\u2028\ufffd",
		`"\\u2028\\ufffd"`: `\u2028\ufffd`,
		`["\ufffd"]`:       []json.RawMessage{[]byte(`"\ufffd"`)},
		`"<&>"`:            json.RawMessage(`"\u003c\u0026\u003e"`),
	} {
		op := Documents("orders").Put("p", "k", body)
		if got := op.message.GetDoc().GetPut(); got != want || op.err != nil {
			t.Errorf("got %s and %v, not %s", got, op.err, want)
		}
	}
}

func TestAFilterWhoseFieldsAreNotExportedIsRefused(t *testing.T) {
	refusal := func(where any) error { return Documents("orders").ScanWhere("p", where).page(position{}).err }
	if refusal(&struct{ email string }{"ann"}) == nil {
		t.Error("it would match every document")
	}
	for _, where := range []any{struct{ Email string }{"ann"}, struct{}{}, map[string]any{}} {
		if err := refusal(where); err != nil {
			t.Errorf("%v: %v", where, err)
		}
	}
}
