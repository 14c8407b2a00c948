"""Makes an authority and two server certificates."""

import secrets
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

# About 13 KB, which is more than three times any client's first flight, and random so that it does not compress.
LARGE_NAMES = 200


def write_certificates(folder: Path) -> None:
    """Writes authority.pem, small.pem, large.pem, and key.pem for the last two."""
    authority, key = ec.generate_private_key(ec.SECP256R1()), ec.generate_private_key(ec.SECP256R1())
    issuer, now = x509.Name.from_rfc4514_string("CN=authority"), datetime.now(UTC)

    def issue(
        name: str,
        owner: ec.EllipticCurvePrivateKey,
        critical: list[x509.ExtensionType],
        other: list[x509.ExtensionType],
    ) -> None:
        subject = x509.Name.from_rfc4514_string(f"CN={name}")
        valid = now - timedelta(days=1), now + timedelta(days=1)
        builder = x509.CertificateBuilder(issuer, subject, owner.public_key(), x509.random_serial_number(), *valid)
        for extension in *critical, *other, x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.public_key()):
            builder = builder.add_extension(extension, critical=extension in critical)
        certificate = builder.sign(authority, hashes.SHA256())
        (folder / f"{name}.pem").write_bytes(certificate.public_bytes(Encoding.PEM))

    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    identifier = x509.SubjectKeyIdentifier.from_public_key(authority.public_key())
    issue("authority", authority, [x509.BasicConstraints(ca=True, path_length=None), signs_certificates], [identifier])
    for name, extra in ("small", 0), ("large", LARGE_NAMES):
        hosts = ["localhost", *(f"{secrets.token_hex(29)}.test" for _ in range(extra))]
        issue(name, key, [], [x509.SubjectAlternativeName(map(x509.DNSName, hosts))])
    (folder / "key.pem").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
