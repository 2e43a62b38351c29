"""Creates the TLS certificate of a case's query nodes."""
import subprocess


def create_certificate(certificate_path, key_options=("ec", "-pkeyopt", "ec_paramgen_curve:P-256")):
    """Writes a self-signed certificate for 127.0.0.1, and returns the path of its key."""
    key_path = certificate_path + ".key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", *key_options, "-nodes", "-subj", "/CN=localhost",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True)
    return key_path
