package io.streamlift.cli.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpAddressTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # --listen,     --advertise,    --http,         --advertise-http, listens on,     advertises
            127.0.0.1:7400, 127.0.0.1:7400, ,               ,                 127.0.0.1:7401, 127.0.0.1:7401
            [::1]:7400,     [::1]:7400,     ,               ,                 [::1]:7401,     [::1]:7401
            0.0.0.0:7400,   outer:17400,    ,               ,                 0.0.0.0:7401,   outer:17401
            0.0.0.0:7400,   outer:7400,     0.0.0.0:8080,   ,                 0.0.0.0:8080,   outer:8080
            0.0.0.0:7400,   outer:7400,     127.0.0.2:8080, ,                 127.0.0.2:8080, 127.0.0.2:8080
            0.0.0.0:7400,   outer:7400,     ,               lb.invalid:443,   0.0.0.0:7401,   lb.invalid:443
            """)
    void followsTheNativePortUnlessItIsGiven(
            String listen, String advertise, String http, String advertiseHttp, String listens, String advertises) {
        assertThat(HttpAddress.of(listen, advertise, http, advertiseHttp))
                .isEqualTo(new HttpAddress(listens, advertises));
    }

    @ParameterizedTest
    @ValueSource(strings = {"proxy", "proxy:0", "proxy:70000", "https://proxy:443", ":443"})
    void refusesAnythingButAHostAndAPort(String given) {
        assertThatThrownBy(() -> HttpAddress.of("127.0.0.1:7400", "127.0.0.1:7400", null, given))
                .hasMessage("'" + given + "' is not of the form host:port");
    }
}
