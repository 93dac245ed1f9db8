// Openapi is a protoc plugin that describes the API's JSON form, as Connect serves it, in OpenAPI 3.1.
package main

import (
	"encoding/json"
	"io"
	"log"
	"os"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"
)

const overview = `Generated from api/korvane/v1/*.proto. Each node serves its own services over TLS 1.3: require its
certificate's Ed25519 key to be the node's link_key in the genesis. One node's word proves nothing.
spec/ says what is signed, and whom to believe. Put the pass first in a request.
A response leaves out fields that are zero or empty.`

const gatewayOverview = `Generated from api/korvane/gateway/v1/gateway.proto. A firm's own gateway signs for it, and verifies all that
the network says. Give a caller's token as a bearer token. A response leaves out fields that are zero or empty.`

// An api is one package of the schema, which gets a description of its own.
type api struct {
	pkg             protoreflect.FullName
	title, overview string
	complete        func(document object)
}

// apis has each by the name of its description.
var apis = map[string]api{
	"openapi.json":                    {pkg: "korvane.v1", title: "Korvane", overview: overview, complete: func(object) {}},
	"korvane/gateway/v1/openapi.json": {pkg: "korvane.gateway.v1", title: "Korvane gateway", overview: gatewayOverview, complete: completeGateway},
}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	data, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	var request pluginpb.CodeGeneratorRequest
	if err := proto.Unmarshal(data, &request); err != nil {
		return err
	}
	response := &pluginpb.CodeGeneratorResponse{SupportedFeatures: new(uint64(pluginpb.CodeGeneratorResponse_FEATURE_PROTO3_OPTIONAL))}
	for name, a := range apis {
		text, err := a.describe(request.ProtoFile)
		if err != nil {
			return err
		}
		response.File = append(response.File, &pluginpb.CodeGeneratorResponse_File{Name: &name, Content: &text})
	}
	if data, err = proto.Marshal(response); err == nil {
		_, err = os.Stdout.Write(data)
	}
	return err
}

type object = map[string]any

// A description gathers the paths, and the schemas that they refer to.
type description struct{ paths, schemas object }

func (a api) describe(protos []*descriptorpb.FileDescriptorProto) (string, error) {
	files, err := protodesc.NewFiles(&descriptorpb.FileDescriptorSet{File: protos})
	if err != nil {
		return "", err
	}
	d := description{paths: object{}, schemas: object{"Error": object{"type": "object", "properties": object{
		"code":    object{"type": "string", "description": "Connect's code, such as unavailable."},
		"message": object{"type": "string", "description": "It starts with a stable reason and a colon, such as RETRY_LATER."},
	}}}}
	files.RangeFilesByPackage(a.pkg, func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				d.method(service, service.Methods().Get(j))
			}
		}
		return true
	})
	document := object{
		"openapi": "3.1.0", "info": object{"title": a.title, "version": "1", "description": a.overview},
		"paths": d.paths, "components": object{"schemas": d.schemas},
	}
	a.complete(document)
	text, err := json.MarshalIndent(document, "", "  ")
	return string(text) + "\n", err
}

func comment(of protoreflect.Descriptor) string {
	return strings.Join(strings.Fields(of.ParentFile().SourceLocations().ByDescriptor(of).LeadingComments), " ")
}

// explain adds some sentences to a schema or an operation, if there are any.
func explain(o object, sentences ...string) object {
	if text := strings.Join(strings.Fields(strings.Join(sentences, " ")), " "); text != "" {
		o["description"] = text
	}
	return o
}

func reference(name protoreflect.FullName) object {
	return object{"$ref": "#/components/schemas/" + string(name)}
}

func (d description) method(service protoreflect.ServiceDescriptor, m protoreflect.MethodDescriptor) {
	kind, framing := "application/json", ""
	if m.IsStreamingServer() || m.IsStreamingClient() {
		kind = "application/connect+json"
		framing = "This is a Connect stream: each message follows a byte of flags, and its length in four bytes."
	}
	content := func(kind string, schema object) object { return object{kind: object{"schema": schema}} }
	d.paths["/"+string(service.FullName())+"/"+string(m.Name())] = object{"post": explain(object{
		"operationId": string(service.Name()) + "_" + string(m.Name()), "tags": []protoreflect.Name{service.Name()},
		"requestBody": object{"required": true, "content": content(kind, d.message(m.Input()))},
		"responses": object{
			"200":     object{"description": "The node's answer.", "content": content(kind, d.message(m.Output()))},
			"default": object{"description": "The call failed as a whole.", "content": content("application/json", reference("Error"))},
		},
	}, comment(m), comment(service), framing)}
}

func (d description) message(m protoreflect.MessageDescriptor) object {
	if name := string(m.FullName()); d.schemas[name] == nil {
		properties := object{}
		d.schemas[name] = explain(object{"type": "object", "properties": properties}, comment(m))
		for i := range m.Fields().Len() {
			field := m.Fields().Get(i)
			schema, choice := d.value(field), ""
			if field.IsMap() {
				schema = object{"type": "object", "additionalProperties": d.value(field.MapValue())}
			} else if field.IsList() {
				schema = object{"type": "array", "items": schema}
			} else if one := field.ContainingOneof(); one != nil && !one.IsSynthetic() {
				choice = "It is one of the choices of " + string(one.Name()) + ", which exclude each other."
			}
			properties[field.JSONName()] = explain(schema, comment(field), choice)
		}
	}
	return reference(m.FullName())
}

func (d description) enum(e protoreflect.EnumDescriptor) object {
	var names []protoreflect.Name
	sentences := []string{comment(e)}
	for i := range e.Values().Len() {
		value := e.Values().Get(i)
		names = append(names, value.Name())
		if comment(value) != "" {
			sentences = append(sentences, string(value.Name())+":", comment(value))
		}
	}
	d.schemas[string(e.FullName())] = explain(object{"type": "string", "enum": names}, sentences...)
	return reference(e.FullName())
}

// value follows protobuf's JSON, in which numbers of 64 bits are text.
func (d description) value(field protoreflect.FieldDescriptor) object {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return d.message(field.Message())
	case protoreflect.EnumKind:
		return d.enum(field.Enum())
	case protoreflect.BoolKind:
		return object{"type": "boolean"}
	case protoreflect.StringKind:
		return object{"type": "string"}
	case protoreflect.BytesKind:
		return object{"type": "string", "contentEncoding": "base64"}
	case protoreflect.FloatKind, protoreflect.DoubleKind:
		return object{"type": "number"}
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return object{"type": "string", "format": "uint64", "pattern": "^[0-9]+$"}
	case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Sfixed64Kind:
		return object{"type": "string", "format": "int64", "pattern": "^-?[0-9]+$"}
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return object{"type": "integer", "format": "uint32", "minimum": 0}
	}
	return object{"type": "integer", "format": "int32"}
}
