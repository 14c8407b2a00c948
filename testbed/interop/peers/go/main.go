// The echo peer on quic-go. testbed/interop/README.md has the protocol.
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"strconv"
	"strings"
	"time"
	_ "unsafe" // for go:linkname

	"github.com/lucas-clemente/quic-go"
)

// quic-go's own interop client lowers this internal variable in the same way.
//
//go:linkname keyUpdateInterval github.com/lucas-clemente/quic-go/internal/handshake.KeyUpdateInterval
var keyUpdateInterval uint64

var (
	listen     = flag.String("listen", "127.0.0.1:4433", "the server's address")
	cert       = flag.String("cert", "", "the server's certificate, or the authority that a client trusts")
	key        = flag.String("key", "key.pem", "the server's private key")
	retry      = flag.Bool("retry", false, "answer every new client with a Retry")
	updateKeys = flag.Bool("update-keys", false, "start a key update every 100 packets")
	_          = flag.Bool("chacha20", false, "no effect: the server follows a client that prefers ChaCha20")
	background = context.Background()
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("the first argument must be client or server")
	}
	flag.CommandLine.Parse(os.Args[2:]) // Exits on an error.
	if *updateKeys {
		keyUpdateInterval = 100
	}
	config := &quic.Config{
		Versions:                 []quic.VersionNumber{quic.Version1},
		EnableDatagrams:          true,
		HandshakeIdleTimeout:     10 * time.Second,
		StatelessResetKey:        bytes.Repeat([]byte{7}, 32),
		RequireAddressValidation: func(net.Addr) bool { return *retry },
	}
	if os.Args[1] == "server" {
		serve(config)
	} else {
		obey(config)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func serve(config *quic.Config) {
	identity := must(tls.LoadX509KeyPair(*cert, *key))
	security := &tls.Config{Certificates: []tls.Certificate{identity}, NextProtos: []string{"echo"}}
	listener := must(quic.ListenAddr(*listen, security, config))
	go func() {
		for {
			connection := must(listener.Accept(background))
			go answerStreams(connection)
			go answerDatagrams(connection)
		}
	}()
	fmt.Println("ok")
	must(io.Copy(io.Discard, os.Stdin))
}

func answerStreams(connection quic.Connection) {
	for {
		stream, err := connection.AcceptStream(background)
		if err != nil {
			return
		}
		go func() {
			if _, err := io.Copy(stream, stream); err == nil {
				stream.Close()
			}
		}()
	}
}

func answerDatagrams(connection quic.Connection) {
	for {
		data, err := connection.ReceiveMessage()
		if err != nil || connection.SendMessage(data) != nil {
			return
		}
	}
}

func obey(config *quic.Config) {
	security := &tls.Config{
		RootCAs:            x509.NewCertPool(),
		ServerName:         "localhost",
		NextProtos:         []string{"echo"},
		ClientSessionCache: tls.NewLRUClientSessionCache(1),
	}
	security.RootCAs.AppendCertsFromPEM(must(os.ReadFile(*cert)))
	var connection quic.Connection
	fmt.Println("ok")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var err error
		switch words := strings.Fields(lines.Text()); words[0] {
		case "connect":
			connection, err = quic.DialAddr(words[1], security, config)
		case "echo":
			err = echoAll(connection, must(strconv.Atoi(words[1])), must(strconv.Atoi(words[2])))
		case "datagram":
			err = echoDatagram(connection, random(must(strconv.Atoi(words[1]))))
		case "close":
			err = connection.CloseWithError(0, "")
		default:
			err = errors.New("unknown command")
		}
		var reset *quic.StatelessResetError
		if err == nil {
			fmt.Println("ok")
		} else if errors.As(err, &reset) {
			fmt.Println("reset")
		} else {
			fmt.Printf("%q\n", err)
		}
	}
}

func random(size int) []byte {
	data := make([]byte, size)
	must(rand.Read(data))
	return data
}

func compare(sent, received []byte, err error) error {
	if err == nil && !bytes.Equal(sent, received) {
		return errors.New("wrong echo")
	}
	return err
}

func echoAll(connection quic.Connection, streams, size int) error {
	results := make(chan error, streams)
	for i := 0; i < streams; i++ {
		go func() { results <- echo(connection, random(size)) }()
	}
	for i := 0; i < streams; i++ {
		if err := <-results; err != nil {
			return err
		}
	}
	return nil
}

func echo(connection quic.Connection, sent []byte) error {
	stream, err := connection.OpenStreamSync(background)
	if err != nil {
		return err
	}
	go func() {
		if _, err := stream.Write(sent); err == nil {
			stream.Close()
		}
	}()
	received, err := io.ReadAll(stream)
	return compare(sent, received, err)
}

func echoDatagram(connection quic.Connection, sent []byte) error {
	if err := connection.SendMessage(sent); err != nil {
		return err
	}
	received, err := connection.ReceiveMessage()
	return compare(sent, received, err)
}
