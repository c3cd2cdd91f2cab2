package wire

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// requiredMark ends the name of a JSON field that a reader must know.
const requiredMark = "!"

// JSON encodes structs by their tags, as encoding/json does. The zero value is ready to use.
//
// A reader skips a field that it does not know, unless the name ends in "!", as in `json:"tenant!,omitempty"`. Then it fails with
// ErrVersion.
type JSON struct{ keeping json.Options }

// EncodeJSON is Encode for a value that keeps no unknown fields.
func EncodeJSON(v any) []byte { return JSON{}.Encode(v) }

// DecodeJSON is Decode for such a value.
func DecodeJSON(text []byte, v any) error { return JSON{}.Decode(text, v) }

// A Keeper makes a JSON keep the unknown fields of one type.
type Keeper struct {
	encode *json.Marshalers
	decode *json.Unmarshalers
}

// KeepUnknown returns the Keeper of the struct T. unknown points to a field of T that has the tag `json:"-"`.
func KeepUnknown[T any](unknown func(*T) *Unknown) Keeper {
	type withUnknown struct {
		Known   *T             `json:",embed"`
		Unknown jsontext.Value `json:",embed"`
	}
	encode := func(enc *jsontext.Encoder, v *T) error {
		return json.MarshalEncode(enc, &withUnknown{v, jsontext.Value(*unknown(v))})
	}
	decode := func(dec *jsontext.Decoder, v *T) error {
		all := withUnknown{Known: v}
		err := json.UnmarshalDecode(dec, &all)
		*unknown(v) = Unknown(all.Unknown)
		return err
	}
	return Keeper{json.MarshalToFunc(encode), json.UnmarshalFromFunc(decode)}
}

// NewJSON returns a JSON under which some types keep their unknown fields, wherever they are nested.
func NewJSON(keepers ...Keeper) JSON {
	var all Keeper
	for _, k := range keepers {
		all.encode = json.JoinMarshalers(all.encode, k.encode)
		all.decode = json.JoinUnmarshalers(all.decode, k.decode)
	}
	return JSON{json.JoinOptions(plainOptions, json.WithMarshalers(all.encode), json.WithUnmarshalers(all.decode))}
}

// plainOptions leave out the errors of encoding/json, which take a second pass over the text. They are never changed.
var plainOptions = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false))

func (j JSON) options() json.Options {
	if j.keeping == nil {
		return plainOptions
	}
	return j.keeping
}

// Encode returns the text of v, which must be a value that JSON can hold.
func (j JSON) Encode(v any) []byte {
	text, err := json.Marshal(v, j.options())
	if err != nil {
		panic(fmt.Sprintf("wire: a %T cannot be encoded: %v", v, err))
	}
	return text
}

// Decode fills what v points to.
func (j JSON) Decode(text []byte, v any) error {
	hasRequired := bytes.Contains(text, []byte(requiredMark+`":`))
	// Nearly every text has only known fields. Finding out which required ones are unknown takes twice as long as decoding, and
	// after the loss of a zone every member decodes the views of all shards.
	if hasRequired && json.Unmarshal(text, v, plainOptions, json.RejectUnknownMembers(true)) == nil {
		return nil
	}
	if err := json.Unmarshal(text, v, j.options()); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if !hasRequired {
		return nil
	}
	// A field is known if v gives it back with no help from a Keeper.
	known := requiredFields(EncodeJSON(v))
	for path := range requiredFields(text) {
		if !known[path] {
			return unknownField(path)
		}
	}
	return nil
}

// requiredFields returns paths such as /shards/7/view/span!.
func requiredFields(text []byte) map[jsontext.Pointer]bool {
	paths := map[jsontext.Pointer]bool{}
	dec := jsontext.NewDecoder(bytes.NewBuffer(text), plainOptions)
	for {
		token, err := dec.ReadToken()
		if err != nil {
			return paths
		}
		within, tokens := dec.StackIndex(dec.StackDepth())
		isName := within == '{' && tokens%2 == 1
		if isName && strings.HasSuffix(token.String(), requiredMark) {
			paths[dec.StackPointer()] = true
		}
	}
}
